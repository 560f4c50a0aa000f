// Connecting, named arrays and element operations.
#include "store/catalog/protocol.hpp"
#include "store/client/call_text.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr GroupId kCalledGroup{0};

class StoreCalls : public StoreTest {
 protected:
  StoreCalls() { found({0, 1, 2}); }
};

TEST_F(StoreCalls, ConnectNeedsOneSeedAndSaysWhenThereIsNone) {
  crash(NodeId{0});
  crash(NodeId{1});
  for (int tries = 0; tries < 8; ++tries) EXPECT_EQ(connect().client.map().groups.size(), 6);
  crash(NodeId{2});
  EXPECT_THAT(run(start_caller(), &Client::connect).status().message,
              AllOf(HasSubstr("none of its 3 nodes"), HasSubstr("tarn up")));
}

TEST_F(StoreCalls, ArraysAreCreatedRenamedListedAndRemoved) {
  const Caller ann = connect();
  const ArrayId array = create(ann, "sst");
  EXPECT_EQ(run(ann, &Client::create, catalog::ArrayInfo{.name = "sst"}).code(), Code::kExists);
  EXPECT_THAT(run(ann, &Client::rename, "sst", "old/sst"), IsOk());
  EXPECT_EQ(run(ann, &Client::open, "sst").code(), Code::kNotFound);
  EXPECT_EQ(run(ann, &Client::open, "old/sst")->owner, "ann");
  EXPECT_EQ(run(ann, &Client::list, "old/")->at(0).id, array);
  EXPECT_THAT(run(ann, &Client::remove, "old/sst"), Gives(true));
  for (std::uint32_t group = 0; group < 6; ++group) {
    EXPECT_EQ(get(ann, array, GroupId{group}).code(), Code::kNotFound);
  }
  EXPECT_THAT(run(ann, &Client::remove, "old/sst"), Gives(false));
}

TEST_F(StoreCalls, TheCatalogFinishesTheRemovalOfADeadCaller) {
  const Caller doomed = connect();
  const ArrayId array = create(doomed, "a");
  doomed.tap.lose_requests = {catalog::FinishRemoval::kMethod};
  doomed.client.remove("a", [](const Result<bool>&) {});
  ASSERT_TRUE(world.run_until(
      [&] { return doomed.tap.sent.contains(catalog::FinishRemoval::kMethod); }, 1s));
  doomed.process.crash();
  crash(first.catalog.front());
  world.run_for(10s);
  EXPECT_EQ(get(connect(), array, kCalledGroup).code(), Code::kNotFound);
}

TEST_F(StoreCalls, NoGroupServesAnArrayOnceACallHasFoundItRemoved) {
  const Caller ann = connect();
  const Caller remover = connect();
  world.network().straggling = 0.3;
  world.network().straggler_delay = 20ms;
  const std::vector<std::function<Code(ArrayId)>> calls{
      [&](ArrayId array) { return get(ann, array, kCalledGroup).code(); },
      [&](ArrayId array) { return add(ann, array, kCalledGroup, 1).code(); },
      [&](ArrayId array) { return fill(ann, array, kCalledGroup, 1).code; },
      [&](ArrayId array) {
        return run(ann, &Client::lock, Scope{{array, {kCalledGroup}}}).code();
      },
      [&](ArrayId array) {
        return run(ann, &Client::snapshot, Scope{{array, {kCalledGroup}}}, blocks::HandleLengths{},
                   std::nullopt)
            .code();
      }};
  for (std::size_t round = 0; round < 200; ++round) {
    const ArrayId array = create(ann, std::to_string(round));
    remover.client.remove(std::to_string(round), [](const Result<bool>&) {});
    Code code = Code::kOk;
    while (code == Code::kOk) code = calls[round % calls.size()](array);
    ASSERT_EQ(code, Code::kNotFound);
    ASSERT_EQ(get(ann, array, GroupId{1}).code(), Code::kNotFound) << "round " << round;
  }
}

TEST_F(StoreCalls, CallsApplyOnceOnANetworkThatLosesAndDuplicates) {
  const Caller ann = connect();
  const ArrayId array = create(ann, "counter");
  world.network().loss = 0.05;
  world.network().duplication = 0.3;
  for (int round = 0; round < 30; ++round) {
    EXPECT_THAT(add(ann, array, kCalledGroup, 1), Gives(round));
    create(ann, "a");
    EXPECT_THAT(run(ann, &Client::rename, "a", "b"), IsOk());
    EXPECT_THAT(run(ann, &Client::remove, "b"), Gives(true));
  }
}

TEST_F(StoreCalls, AnUnknownOutcomeCanBeSettledAfterLaterCalls) {
  const Caller ann = connect();
  const ArrayId array = create(ann, "a");
  ann.tap.lose_replies = {blocks::Element::kMethod, catalog::Change::kMethod};
  const Status applied = add(ann, array, kCalledGroup, 1).status();
  const Status renamed = run(ann, &Client::rename, "a", "b").status();
  ann.tap.lose_requests = std::exchange(ann.tap.lose_replies, {});
  const Status lost = add(ann, array, kCalledGroup, 10).status();
  ann.tap.lose_requests = {};
  ASSERT_EQ(applied.code, Code::kOutcomeUnknown);
  ASSERT_EQ(lost.code, Code::kOutcomeUnknown);

  EXPECT_THAT(add(ann, array, kCalledGroup, 100), Gives(1));
  create(ann, "c");
  EXPECT_THAT(run(ann, &Client::settle, call_in(applied)), Gives(true));
  EXPECT_THAT(run(ann, &Client::settle, call_in(renamed)), Gives(true));
  EXPECT_THAT(run(ann, &Client::settle, call_in(lost)), Gives(false));
}

TEST_F(StoreCalls, WithoutAMajorityFaultsNameTheSilentNodes) {
  const Caller ann = connect();
  const ArrayId array = create(ann, "a");
  crash(NodeId{0});
  crash(NodeId{2});
  for (const Status& status :
       {get(ann, array, kCalledGroup).status(), fill(ann, array, kCalledGroup, 1),
        run(ann, &Client::open, "a").status()}) {
    EXPECT_EQ(status.code, Code::kNoMajority);
    EXPECT_THAT(status.message, HasSubstr("but node 0 and node 2 are"));
  }
  EXPECT_EQ(add(ann, array, kCalledGroup, 1).code(), Code::kOutcomeUnknown);
}

TEST_F(StoreCalls, AGroupServesSoonAfterItsLeaderIsCutOff) {
  const Caller ann = connect();
  const ArrayId array = create(ann, "a");
  for (int round = 0; round < 20; ++round) {
    ASSERT_THAT(get(ann, array, kCalledGroup), Gives(round));
    world.network().isolate(sim::site_of(ann.client.leader_of(kCalledGroup)));
    const Duration cut = world.now();
    EXPECT_THAT(add(ann, array, kCalledGroup, 1), Gives(round));
    EXPECT_LT(world.now() - cut, 1500ms);  // Simulated time, so the same on every machine.
    world.network().heal();
    world.run_for(3s + round * 37ms);
  }
}

TEST_F(StoreCalls, AnIdleClientSendsNothing) {
  const Caller ann = connect();
  const ArrayId array = create(ann, "a");
  crash(NodeId{0});
  EXPECT_THAT(fill(ann, array, kCalledGroup, 1), IsOk());
  EXPECT_THAT(run(ann, &Client::lock, Scope{{array, {kCalledGroup}}}), IsOk());
  world.run_for(3s);
  ann.tap.sent.clear();
  world.run_for(60s);
  EXPECT_THAT(ann.tap.sent, IsEmpty());
}

TEST(CallText, SurvivesAMessage) {
  const CallId id{0xfeed, 12, 1'800'000'000, kCatalogGroup};
  EXPECT_EQ(parse_call(text_of(id)), id);
  for (const std::string text : {"", "call", "call-", "call-1-2-3-4", "calls of the night"}) {
    EXPECT_EQ(parse_call(text), std::nullopt);
  }
  EXPECT_EQ(check_call_name(text_of(id)).code, Code::kInvalid);
  const std::string name = R"(cycle "3" \ is unknown: )";
  EXPECT_EQ(call_in(outcome_unknown(name, "node 2 is not answering")), name);
}

}  // namespace
}  // namespace tarn::store
