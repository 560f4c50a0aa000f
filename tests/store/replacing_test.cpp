// An array is replaced only if nobody has written to it since it was read, whatever befalls the
// program that replaces it.
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

class Replacing : public StoreTest {
 protected:
  static constexpr GroupId kWritten{1};

  Replacing() : ann(found_and_connect()), writer(connect()), old(create(ann, "a")) {
    made = create(ann, kPending);
    reads.since = run(ann, &Client::snapshot, Scope{{old, {GroupId{0}, kWritten}}},
                      blocks::HandleLengths{}, std::nullopt)
                      ->index;
    reads.blocks[old].add(0, 2);
  }

  Caller found_and_connect() {
    found({0, 1, 2});
    return connect();
  }

  ArrayId create(const Caller& caller, const std::string& name) {
    const catalog::LayoutSpec line{
        .rank = 2, .extents = {1, 1, 1, 6}, .deal = {.cell = {0, 0, 0, 1}, .run = 1}};
    return run(caller, &Client::create, catalog::ArrayInfo{.name = name, .layout = line})->id;
  }

  void begin() {
    ann.client.publish({{{kPending, "a"}}, {{{old, 1}}}}, reads,
                       [this](const Result<Nothing>& result) { outcome = result.code(); });
  }
  void hold_and_never_publish() {
    ann.tap.lose_requests = {catalog::Change::kMethod};
    begin();
    world.run_for(200ms);
  }
  Code end() {
    EXPECT_TRUE(world.run_until([this] { return outcome.has_value(); }, 60s));
    return outcome.value_or(Code::kLimit);
  }
  bool writes() { return add(writer, old, kWritten, 1).ok(); }
  ArrayId named() { return run(writer, &Client::open, "a")->id; }

  static constexpr const char* kPending = ".pending/0123456789abcdef01234567";
  Caller ann;
  Caller writer;
  ArrayId old;
  ArrayId made{};
  Unchanged reads;
  std::optional<Code> outcome;
};

TEST_F(Replacing, SucceedsIfNobodyWrites) {
  begin();
  EXPECT_EQ(end(), Code::kOk);
  EXPECT_EQ(named(), made);
  EXPECT_FALSE(writes());
}

TEST_F(Replacing, GivesWayToAnEarlierWriteAndLetsGoAtOnce) {
  ASSERT_TRUE(writes());
  begin();
  EXPECT_EQ(end(), Code::kConflict);
  const Duration refused = world.now();
  EXPECT_THAT(add(writer, old, GroupId{0}, 1), IsOk());
  EXPECT_LT(world.now() - refused, 500ms);
  EXPECT_EQ(named(), old);
}

TEST_F(Replacing, FailsOnceAWriteHasOutwaitedItsPausedProgram) {
  hold_and_never_publish();
  ann.process.pause();
  ASSERT_TRUE(writes());
  ann.tap.lose_requests = {};
  ann.process.resume();
  EXPECT_EQ(end(), Code::kConflict);
  EXPECT_EQ(named(), old);
}

TEST_F(Replacing, HoldsNoWriterUpForLongThoughItsLeaseIsRenewed) {
  hold_and_never_publish();
  ASSERT_TRUE(writes());
  ann.tap.lose_requests = {};
  EXPECT_NE(end(), Code::kOk);
  EXPECT_EQ(named(), old);
}

TEST_F(Replacing, SeesAnExtensionThatTheCatalogHasNotHeardTheEndOf) {
  const Commit day = patching(writer.client.begin({}, extension("day")), old, {GroupId{2}}, 7);
  const catalog::Amend claim{old, 1,  2,
                             {},  {}, catalog::Decider{extension("day"), day.transaction.id}};
  ASSERT_THAT(run(writer, &Client::amend, claim), IsOk());
  world.run_for(2s);  // The catalog now asks only rarely.
  ASSERT_THAT(run(writer, &Client::commit, day), IsOk());
  begin();
  EXPECT_EQ(end(), Code::kConflict);
  EXPECT_EQ(named(), old);
}

TEST_F(Replacing, EndsACommitThatHadPreparedInTheOldArrayAndNotYetInAnInput) {
  constexpr GroupId kLate{2};
  const ArrayId input = create(ann, "input");
  reads = {
      run(ann, &Client::snapshot, Scope{{input, {kLate}}}, blocks::HandleLengths{}, std::nullopt)
          ->index};
  reads.blocks[input].add(0, 3);
  Commit both = patching(writer.client.begin(kWritten), old, {kWritten}, 7);
  both.staged.merge(patching(both.transaction, input, {kLate}, 7).staged);
  writer.tap.loses = [](const net::Request& request) {
    return request.method == blocks::Prepare::kMethod &&
           net::parse<blocks::Prepare>(flatten(request.payload))->group == kLate;
  };
  std::optional<Code> committed;
  writer.client.commit(both, [&](const Result<Nothing>& result) { committed = result.code(); });
  world.run_for(50ms);
  begin();
  ASSERT_EQ(end(), Code::kOk);
  writer.tap.loses = nullptr;
  ASSERT_TRUE(world.run_until([&] { return committed.has_value(); }, 60s));
  EXPECT_EQ(committed, Code::kNotFound);
}

TEST_F(Replacing, ShowsNoneOfItsNamesWhileTheOldArrayTakesWrites) {
  const std::string other = ".pending/0123456789abcdef0123456f";
  create(ann, other);
  ann.tap.lose_requests = {catalog::FinishRemoval::kMethod};
  ann.client.publish({{{kPending, "a"}, {other, "done"}}, {{{old, 1}}}}, {},
                     [](const Result<Nothing>&) {});
  ASSERT_TRUE(
      world.run_until([&] { return ann.tap.sent[catalog::FinishRemoval::kMethod] > 0; }, 1s));
  ASSERT_THAT(run(writer, &Client::open, "done"), IsOk());
  EXPECT_FALSE(writes());
}

TEST_F(Replacing, IsNotSettledWhileTheOldArrayTakesWrites) {
  CallId call;
  ann.tap.loses = [&](const net::Request& request) {
    if (request.method == catalog::Change::kMethod)
      call = net::parse<catalog::Change>(flatten(request.payload))->call;
    return request.method == catalog::FinishRemoval::kMethod;
  };
  reads = {};
  begin();
  ASSERT_TRUE(
      world.run_until([&] { return ann.tap.sent[catalog::FinishRemoval::kMethod] > 0; }, 1s));
  std::optional<Result<bool>> applied;
  writer.client.settle(text_of(call), [&](const Result<bool>& result) { applied = result; });
  ASSERT_TRUE(world.run_until([&] { return applied && applied->ok() && **applied; }, 60s));
  EXPECT_FALSE(writes());
  ann.tap.loses = nullptr;
}

enum class Mishap : std::uint8_t { kPause, kDeath, kDeathAndRestart };

// With the milliseconds that pass first.
class ReplacingUnderFaults : public Replacing,
                             public testing::WithParamInterface<std::tuple<Mishap, int>> {};

TEST_P(ReplacingUnderFaults, KeepsTheOldArrayJustIfAWriteToItWasConfirmed) {
  const auto [mishap, delay_ms] = GetParam();
  begin();
  world.run_for(delay_ms * 1ms);
  mishap == Mishap::kPause ? ann.process.pause() : ann.process.crash();
  if (mishap == Mishap::kDeathAndRestart) {
    for (const catalog::Member& member : first.members) crash(member.id);
    for (const catalog::Member& member : first.members) start_node(member.id);
  }
  const Code written = add(writer, old, kWritten, 1).code();
  ASSERT_THAT(written, testing::AnyOf(Code::kOk, Code::kNotFound));
  if (mishap == Mishap::kPause) ann.process.resume();
  world.run_for(10s);
  EXPECT_EQ(named(), written == Code::kOk ? old : made);
  EXPECT_NE(outcome, written == Code::kOk ? Code::kOk : Code::kConflict);
}

INSTANTIATE_TEST_SUITE_P(, ReplacingUnderFaults,
                         testing::Combine(testing::Values(Mishap::kPause, Mishap::kDeath,
                                                          Mishap::kDeathAndRestart),
                                          testing::Values(0, 1, 2, 3, 4, 6, 8, 12)));

}  // namespace
}  // namespace tarn::store
