// Which arrays an accepted loss puts in doubt, and what they then refuse.
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/placement.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

class AcceptedLoss : public StoreTest {
 protected:
  static constexpr NodeId kLagging{5};
  static constexpr std::array kEmptied{NodeId{3}, NodeId{4}};

  void SetUp() override {
    found({0, 1, 2, 3, 4, 5});
    for (std::uint32_t group = 0; group < first.groups.size(); ++group) {
      if (std::ranges::min(first.groups[group]) == kEmptied[0]) lost = GroupId{group};
      if (std::ranges::max(first.groups[group]) < kEmptied[1]) sound = GroupId{group};
    }
    ASSERT_NE(lost, sound);
    ann.emplace(connect());
  }

  // All its blocks are in that group.
  ArrayId create_in(GroupId group, const std::string& name, const std::string& coordinates = "") {
    catalog::ArrayInfo wanted{.name = name};
    if (!catalog::is_coordinates(name)) wanted.layout.extents.back() = std::ssize(first.groups);
    wanted.layout.shares = first.groups.size();
    wanted.layout.first_share = number(group);
    if (!coordinates.empty()) wanted.attributes[catalog::kCoordinatesKey] = coordinates;
    return run(*ann, &Client::create, wanted)->id;
  }

  void let_one_lag() {
    world.run_for(1s);
    crash(kLagging);
  }

  void lose_the_others() {
    for (const NodeId node : kEmptied) {
      crash(node);
      disk(node).wipe();
    }
    for (const NodeId node : {kEmptied[0], kEmptied[1], kLagging}) start_node(node);
    sim::Process& admin = world.start_client("");
    for (int time = 0; time < 10; ++time) {
      for (const auto& [node, server] : servers)
        net::call(admin, {node}, server::ForceRecovery{true}, {}, [](const auto& /*groups*/) {});
      world.run_for(1s);
    }
  }

  std::set<std::string> doubted() {
    const auto owners = run(*ann, &Client::list_doubted);
    std::set<std::string> names;
    for (const auto& [name, owner] : *owners) names.insert(name);
    return names;
  }

  catalog::ArrayInfo open(const std::string& name) { return *run(*ann, &Client::open, name); }

  std::optional<Caller> ann;
  GroupId lost{};
  GroupId sound{};
};

TEST_F(AcceptedLoss, AnArrayRefusesEverythingButRemovalUntilItIsAccepted) {
  const ArrayId array = create_in(lost, "a");
  const ArrayId beside = create_in(sound, "beside");
  create_in(lost, "removed");
  ASSERT_THAT(add(*ann, array, lost, 1), Gives(0));
  let_one_lag();
  ASSERT_THAT(add(*ann, array, lost, 1), Gives(1));
  lose_the_others();
  for (const catalog::Member& member : first.members) crash(member.id);
  for (const catalog::Member& member : first.members) start_node(member.id);

  EXPECT_THAT(doubted(), testing::ElementsAre("a", "removed"));
  EXPECT_THAT(add(*ann, beside, sound, 1), Gives(0));
  EXPECT_THAT(add(*ann, create_in(lost, "new"), lost, 1), Gives(0));
  EXPECT_THAT(run(*ann, &Client::remove, "removed"), Gives(true));
  for (const Status& refusal :
       {get(*ann, array, lost).status(), add(*ann, array, lost, 1).status(),
        fill(*ann, array, lost, 7), run(*ann, &Client::rename, "a", "b").status(),
        run(*ann, &Client::set_attributes, catalog::SetAttributes{"a"}).status(),
        run(*ann, &Client::snapshot, Scope{{array, {lost}}}, blocks::HandleLengths{}, std::nullopt)
            .status()})
    EXPECT_THAT(refusal.message, testing::HasSubstr("in doubt"));

  EXPECT_EQ(run(connect("bob"), &Client::accept, open("a")).code(), Code::kDenied);
  ASSERT_THAT(run(*ann, &Client::accept, open("a")), Gives(true));
  ASSERT_THAT(run(*ann, &Client::spread_doubts), IsOk());
  EXPECT_THAT(add(*ann, array, lost, 1), Gives(1));
}

TEST_F(AcceptedLoss, AcceptingOneLossDoesNotAcceptTheNext) {
  create_in(lost, "a");
  let_one_lag();
  lose_the_others();
  const catalog::ArrayInfo after_first = open("a");
  let_one_lag();
  lose_the_others();
  EXPECT_EQ(run(*ann, &Client::accept, after_first).code(), Code::kConflict);
  EXPECT_THAT(doubted(), testing::ElementsAre("a"));
}

TEST_F(AcceptedLoss, AnArrayElsewhereIsInDoubtIfTheDecisionToWriteItMayBeLost) {
  const ArrayId array = create_in(sound, "a");
  let_one_lag();
  world.run_for(2s);
  const Caller writer = connect();
  writer.tap.lose_requests.insert(blocks::Resolve::kMethod);
  ASSERT_THAT(run(writer, &Client::commit, patching(writer.client.begin(lost), array, {sound}, 7)),
              IsOk());
  writer.process.crash();
  lose_the_others();
  EXPECT_EQ(get(*ann, array, sound).code(), Code::kDenied);
  EXPECT_THAT(doubted(), testing::ElementsAre("a"));
}

TEST_F(AcceptedLoss, AcceptingKeepsOnlyCoordinatesThatAreWhole) {
  const auto create_labelled = [&](char letter) {
    const std::string name =
        std::string(catalog::kCoordinatesPrefix) + std::string(catalog::kTokenDigits, letter);
    const ArrayId coordinates = create_in(lost, name);
    ASSERT_THAT(run(*ann, &Client::element, lost,
                    op(blocks::ElementOp::Kind::kWrite, coordinates, GroupId{0}, 1)),
                IsOk());
    create_in(sound, std::string(1, letter), name);
  };
  create_labelled('a');
  let_one_lag();
  create_labelled('b');
  lose_the_others();
  EXPECT_THAT(doubted(), testing::ElementsAre("a", "b"));
  EXPECT_THAT(run(*ann, &Client::accept, open("a")), Gives(true));
  EXPECT_THAT(run(*ann, &Client::accept, open("b")), Gives(false));
  EXPECT_FALSE(open(open("a").attributes.at(catalog::kCoordinatesKey)).doubt.exists());
  EXPECT_THAT(open("b").attributes, testing::IsEmpty());
}

}  // namespace
}  // namespace tarn::store
