// Nodes that were stopped in order need no operator beside an empty or moved folder, and no single
// rollback passes for such a stop.
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

class Seals : public StoreTest {
 protected:
  static constexpr GroupId kGroup{0};
  static constexpr NodeId kA{0}, kB{1}, kC{2};

  Seals() {
    found({0, 1, 2});
    user.emplace(connect(""));
    array = create(*user, "a");
    EXPECT_THAT(add(*user, array, kGroup, 1), Gives(0));
  }

  void start(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) start_node(node);
    world.run_for(3s);
  }

  // B and C save a write while A is down. Then B goes back, and C loses its disk.
  void expect_no_loss_unasked(const sim::Disk::Image& snapshot) {
    ASSERT_THAT(add(*user, array, kGroup, 1), Gives(1));
    for (const NodeId node : {kB, kC}) crash(node);
    disk(kB).restore(snapshot);
    disk(kC).wipe();
    if (!servers.contains(kA)) start_node(kA);
    world.network().heal();
    start({kB, kC});
    EXPECT_EQ(get(*user, array, kGroup).code(), Code::kNoMajority);
  }

  std::optional<Caller> user;
  ArrayId array{};
};

TEST_F(Seals, LetEachDiskOfAStoppedClusterBeReplacedOrMoved) {
  blocks::Bits count = 1;
  for (const bool is_moved : {false, true}) {
    for (const NodeId node : {kA, kB, kC}) {
      stop({kA});
      ASSERT_THAT(add(*user, array, kGroup, 1), Gives(count++));
      stop({kB, kC});
      is_moved ? disk(node).restore_copy(disk(node).image()) : disk(node).wipe();
      start({kA, kB, kC});
      ASSERT_THAT(get(*user, array, kGroup), Gives(count));
    }
  }
}

TEST_F(Seals, OfTwoStopsDoNotAgree) {
  stop({kB});
  const sim::Disk::Image snapshot = disk(kB).image();
  start({kB});
  stop({kA});
  expect_no_loss_unasked(snapshot);
}

TEST_F(Seals, AreGoneOnceTheirNodesHaveRunAgain) {
  stop({kA, kB, kC});
  const sim::Disk::Image snapshot = disk(kB).image();
  start({kA, kB, kC});
  crash(kA);
  expect_no_loss_unasked(snapshot);
}

TEST_F(Seals, AreGoneBeforeTheirNodesHelpAnotherToResume) {
  stop({kA, kB, kC});
  const sim::Disk::Image snapshot = disk(kB).image();
  start({kB, kC});
  world.offload_delay = 300ms;
  start_node(kA);
  const auto has_heard = [&](NodeId node) {
    return servers.at(node)->host().status().at(number(kGroup)).waiting_for.empty();
  };
  ASSERT_TRUE(world.run_until([&] { return has_heard(kB) && has_heard(kC); }, 5s));
  crash(kA);
  world.offload_delay = 1ms;
  expect_no_loss_unasked(snapshot);
}

TEST_F(Seals, ThatCannotBeRemovedLetNoPeerResumeUnasked) {
  stop({kA, kB, kC});
  start({kA});
  disk(kA).stop_after(0, [] {});
  start({kB, kC});
  EXPECT_EQ(get(*user, array, kGroup).code(), Code::kNoMajority);
  for (const NodeId node : {kB, kC})
    net::call(user->process, {node}, server::ForceRecovery{}, {}, [](const auto&) {});
  EXPECT_THAT(get(*user, array, kGroup), Gives(1));
}

TEST_F(Seals, SayNothingOfASecondRestart) {
  stop({kA, kB, kC});
  const sim::Disk::Image snapshot = disk(kB).image();
  start({kA, kB, kC});
  world.network().isolate(sim::site_of(kA));
  expect_no_loss_unasked(snapshot);
}

TEST_F(Seals, AreNotShownToAnEmptiedNodeByOneThatHasRunSince) {
  stop({kA, kB, kC});
  const sim::Disk::Image snapshot = disk(kB).image();
  start({kA, kB, kC});
  world.network().isolate(sim::site_of(kA));
  ASSERT_THAT(add(*user, array, kGroup, 1), Gives(1));
  for (const NodeId node : {kB, kC}) crash(node);
  disk(kB).restore(snapshot);
  disk(kC).wipe();
  world.network().heal();
  start({kC});
  start({kB});
  EXPECT_EQ(get(*user, array, kGroup).code(), Code::kNoMajority);
}

TEST_F(Seals, OutlastAStartWithoutTheThirdNode) {
  stop({kA, kB, kC});
  start({kA, kB});
  stop({kA, kB});
  disk(kC).wipe();
  start({kA, kB, kC});
  EXPECT_THAT(get(*user, array, kGroup), Gives(1));
}

}  // namespace
}  // namespace tarn::store
