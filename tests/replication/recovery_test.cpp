// Replicas that return with old, empty or damaged disks.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "replication/cluster.hpp"
#include "store/replication/entries.hpp"
#include "store/replication/survey.hpp"

namespace tarn::replication {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;

void cut_all_power(Cluster& cluster, std::uint32_t nodes) {
  for (std::uint32_t node = 0; node < nodes; ++node) cluster.cut_power(node);
}

// Leaves a write that nodes 0 and 1 acknowledged on node 0 alone, and node 1 down.
void lose_a_write_on_node_1(Cluster& cluster, bool wipe) {
  ASSERT_TRUE(cluster.settle());
  const sim::Disk::Image backup = cluster.disk(1).image();
  cluster.isolate(2);
  ASSERT_EQ(cluster.write_at(0), Code::kOk);
  cluster.kill(1);
  wipe ? cluster.disk(1).wipe() : cluster.disk(1).restore(backup);
}

TEST(Recovery, AReplicaThatForgotAWriteDoesNotHelpElectOneThatLacksIt) {
  for (const bool wipe : {false, true}) {
    Cluster cluster;
    lose_a_write_on_node_1(cluster, wipe);
    cluster.network().heal();
    cluster.isolate(0);
    cluster.start(1);
    EXPECT_FALSE(cluster.write_within(seconds(10)));
    EXPECT_FALSE(cluster.host(1).caught_up(kGroup));
    EXPECT_THAT(cluster.status(1).value_or(ReplicaStatus{}).waiting_for, ElementsAre(NodeId{0}));
    cluster.network().heal();
    ASSERT_TRUE(cluster.settle());
    EXPECT_EQ(cluster.read_at(0), Code::kOk);
  }
}

TEST(Recovery, ADeposedLeaderIsNotEnoughToCatchUpFrom) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  const sim::Disk::Image backup = cluster.disk(1).image();
  cluster.process(0).pause();
  cluster.isolate(0);
  ASSERT_TRUE(cluster.write_within(seconds(2)));
  cluster.kill(1);
  cluster.disk(1).restore(backup);
  cluster.network().heal();
  cluster.isolate(2);
  cluster.start(1);
  cluster.process(0).resume();
  EXPECT_EQ(cluster.read_at(0), Code::kNotLeader);
  EXPECT_FALSE(cluster.write_within(seconds(5)));
  cluster.network().heal();
  EXPECT_TRUE(cluster.settle());
}

TEST(Recovery, TwoOfThreeRestartAndOneWasRolledBack) {
  Cluster cluster;
  lose_a_write_on_node_1(cluster, false);
  cluster.cut_power(0);
  cluster.network().heal();
  cluster.start(0);
  cluster.start(1);
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.read_at(0), Code::kOk);
}

TEST(Recovery, AWholeClusterResumesBeforeAnyTimerFires) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    const std::uint32_t size = seed % 2 == 0 ? 3 : 5;
    Cluster cluster({.seed = seed, .nodes = size, .voters = size});
    ASSERT_TRUE(cluster.settle());
    ASSERT_EQ(cluster.write_at(0), Code::kOk);
    cut_all_power(cluster, size);
    for (std::uint32_t node = 0; node < size; ++node) cluster.start(node);
    EXPECT_TRUE(cluster.write_within(HostOptions{}.tick)) << "seed " << seed;
  }
}

TEST(Recovery, TwoResumeOnlyOnTheOperatorsWordForBoth) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  cluster.isolate(1);
  ASSERT_EQ(cluster.write_at(0), Code::kOk);
  cut_all_power(cluster, 3);
  cluster.network().heal();
  cluster.start(1);
  cluster.start(2);
  EXPECT_FALSE(cluster.write_within(seconds(5)));
  EXPECT_THAT(cluster.host(1).force_recovery(), ElementsAre(kGroup));
  EXPECT_FALSE(cluster.write_within(seconds(5)));
  EXPECT_THAT(cluster.host(2).force_recovery(), ElementsAre(kGroup));
  EXPECT_TRUE(cluster.write_within(seconds(1)));
  cluster.start(0);
  EXPECT_TRUE(cluster.settle());
}

TEST(Recovery, TheOperatorsWordOverridesTheLongerLogOfANodeThatLeftAgain) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  cluster.isolate(0);
  cluster.propose(0, kGroup, 0, [](const Result<Nothing>&) {});
  cluster.world().run_for(std::chrono::milliseconds(100));
  cut_all_power(cluster, 3);
  cluster.network().heal();
  cluster.start(0);
  cluster.start(1);
  cluster.world().run_for(seconds(1));
  cluster.kill(0);
  cluster.start(2);
  EXPECT_FALSE(cluster.write_within(seconds(2)));
  EXPECT_THAT(cluster.status(1).value_or(ReplicaStatus{}).waiting_for, ElementsAre(NodeId{0}));
  for (const std::uint32_t node : {1, 2}) cluster.host(node).force_recovery();
  EXPECT_TRUE(cluster.write_within(seconds(2)));
}

TEST(Recovery, TheOperatorCannotVouchForAnEmptyDisk) {
  Cluster cluster;
  lose_a_write_on_node_1(cluster, true);
  cluster.kill(0);
  cluster.network().heal();
  cluster.start(1);
  cluster.world().run_for(seconds(1));
  EXPECT_THAT(cluster.host(1).force_recovery(), IsEmpty());
  EXPECT_FALSE(cluster.write_within(seconds(5)));
}

TEST(Recovery, AVoterThatHasLostItsLogVouchesForNoOther) {
  const Membership members{.voters = {NodeId{0}, NodeId{1}, NodeId{2}}};
  for (const Condition best : {Condition::kIntact, Condition::kTrusted}) {
    for (const Condition worst : {Condition::kDamaged, Condition::kCopied}) {
      Survey survey;
      survey.record(NodeId{0}, 2, {.condition = best, .last = {2, 9}, .members = members});
      survey.record(NodeId{1}, 2,
                    {.condition = Condition::kIntact, .last = {2, 9}, .members = members});
      survey.record(NodeId{2}, 0, {.condition = worst});
      EXPECT_FALSE(survey.verdict());
      survey.vouch();
      ASSERT_TRUE(survey.verdict());
      EXPECT_FALSE(survey.verdict()->after_loss);
    }
  }
}

TEST(Recovery, MembersThatTheGroupHasLeftBehindDoNotResumeIt) {
  const Membership old{.voters = {NodeId{0}, NodeId{1}, NodeId{2}}};
  Survey survey;
  survey.record(NodeId{0}, 11, {.condition = Condition::kIntact, .last = {9, 89}, .members = old});
  survey.record(NodeId{1}, 5, {.condition = Condition::kIntact, .last = {2, 42}, .members = old});
  survey.record(NodeId{2}, 0, {.dropped = {11, 120}});
  survey.vouch();
  EXPECT_FALSE(survey.verdict());

  // It left long ago and was added again, and its disk was then rolled back to that time.
  survey.record(NodeId{2}, 0, {.dropped = {1, 7}});
  EXPECT_TRUE(survey.verdict());
}

// The group moves from nodes 0, 1 and 2 to 0, 3 and 4 while node 1 is down, and node 2 leaves it.
// Node 2 then hears one message as a learner. Returns node 0's disk from before all that.
sim::Disk::Image move_away_and_recall_node_2(Cluster& cluster) {
  using Kind = MembershipChange::Kind;
  EXPECT_TRUE(cluster.settle());
  sim::Disk::Image backup = cluster.disk(0).image();
  cluster.kill(1);
  for (const std::uint32_t heir : {3, 4}) {
    EXPECT_EQ(cluster.change_at(0, Kind::kAddLearner, heir), Code::kOk);
    cluster.world().run_for(seconds(1));
    EXPECT_EQ(cluster.change_at(0, Kind::kPromote, heir), Code::kOk);
    EXPECT_EQ(cluster.change_at(0, Kind::kRemove, heir - 2), Code::kOk);
  }
  EXPECT_EQ(cluster.write_at(0), Code::kOk);
  cluster.host(2).drop(kGroup, {});
  cluster.cut(2, 0);
  EXPECT_EQ(cluster.change_at(0, Kind::kAddLearner, 2), Code::kOk);
  cluster.world().run_for(seconds(1));
  EXPECT_TRUE(cluster.status(2));
  return backup;
}

TEST(Recovery, ANodeThatIsAddedAgainRemembersThatItLeft) {
  enum class Then : std::uint8_t { kNothing, kRestarts, kLeavesAgain };
  for (const Then then : {Then::kNothing, Then::kRestarts, Then::kLeavesAgain}) {
    SCOPED_TRACE(static_cast<int>(then));
    Cluster cluster({.nodes = 5});
    const sim::Disk::Image backup = move_away_and_recall_node_2(cluster);
    for (const std::uint32_t node : {0, 3, 4}) cluster.kill(node);
    if (then == Then::kLeavesAgain) cluster.host(2).drop(kGroup, {});
    if (then == Then::kRestarts) {
      cluster.cut_power(2);
      cluster.start(2);
    }
    cluster.disk(0).restore(backup);
    cluster.network().heal();
    for (const std::uint32_t node : {0, 1}) cluster.start(node);
    cluster.world().run_for(seconds(5));
    EXPECT_EQ(cluster.leader(), std::nullopt);
  }
}

// Either history may resume, as nothing shows the rollback. Both must not.
TEST(Recovery, OneHistoryResumesWhenTheFoundersAreRolledBackBesideTheirHeirs) {
  using Kind = MembershipChange::Kind;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster({.seed = seed, .nodes = 5});
    ASSERT_TRUE(cluster.settle());
    const std::array backups{cluster.disk(0).image(), cluster.disk(1).image(),
                             cluster.disk(2).image()};
    for (const std::uint32_t heir : {3, 4}) {
      ASSERT_EQ(cluster.change_at(0, Kind::kAddLearner, heir), Code::kOk);
      cluster.world().run_for(seconds(1));
      ASSERT_EQ(cluster.change_at(0, Kind::kPromote, heir), Code::kOk);
      ASSERT_EQ(cluster.change_at(0, Kind::kRemove, heir - 2), Code::kOk);
    }
    cluster.world().run_for(seconds(1));
    std::array<std::uint32_t, 5> nodes{0, 1, 2, 3, 4};
    for (const std::uint32_t node : nodes) cluster.kill(node);
    for (const std::uint32_t node : {0, 1, 2}) cluster.disk(node).restore(backups.at(node));

    std::mt19937_64 random(seed);
    std::ranges::shuffle(nodes, random);
    for (const std::uint32_t node : nodes) {
      cluster.start(node);
      cluster.world().run_for(std::chrono::microseconds(1 << random() % 19));
    }
    cluster.world().run_for(seconds(15));
    const auto takes_a_write = [&](std::uint32_t node) {
      return cluster.status(node) && cluster.write_at(node) == Code::kOk;
    };
    ASSERT_EQ(std::ranges::count_if(nodes, takes_a_write), 1);
  }
}

TEST(Recovery, HeirsThatNeverStoppedGiveWayToFoundersThatHaveResumed) {
  using Kind = MembershipChange::Kind;
  Cluster cluster({.nodes = 5});
  ASSERT_TRUE(cluster.settle());
  const std::array backups{cluster.disk(0).image(), cluster.disk(1).image(),
                           cluster.disk(2).image()};
  for (const std::uint32_t heir : {3, 4}) {
    ASSERT_EQ(cluster.change_at(0, Kind::kAddLearner, heir), Code::kOk);
    cluster.world().run_for(seconds(1));
    ASSERT_EQ(cluster.change_at(0, Kind::kPromote, heir), Code::kOk);
    ASSERT_EQ(cluster.change_at(0, Kind::kRemove, heir - 2), Code::kOk);
  }
  cluster.world().run_for(seconds(1));
  for (const std::uint32_t node : {0, 1, 2}) {
    cluster.kill(node);
    cluster.disk(node).restore(backups.at(node));
    for (const std::uint32_t heir : {3, 4}) cluster.cut(heir, node);
  }
  for (const std::uint32_t node : {0, 1, 2}) cluster.start(node);
  cluster.world().run_for(seconds(5));
  ASSERT_EQ(cluster.write_at(0), Code::kOk);

  cluster.network().heal();
  cluster.world().run_for(seconds(10));
  EXPECT_EQ(cluster.read_at(0), Code::kOk);
  for (const std::uint32_t heir : {3, 4}) EXPECT_EQ(cluster.write_at(heir), Code::kNotLeader);
}

TEST(Recovery, TwoEmptyDisksAreNotTakenForANewGroup) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  ASSERT_EQ(cluster.write_at(0), Code::kOk);
  for (const std::uint32_t node : {1, 2}) {
    cluster.kill(node);
    cluster.disk(node).wipe();
    cluster.start(node);
  }
  EXPECT_FALSE(cluster.write_within(seconds(5)));
  for (const std::uint32_t node : {1, 2}) {
    EXPECT_THAT(cluster.host(node).force_recovery(true), ElementsAre(kGroup));
  }
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.read_at(0), Code::kOk);
}

TEST(Recovery, APowerCutDoesNotHideAnAcceptedLoss) {
  for (Duration delay{}; delay < std::chrono::milliseconds(40);
       delay += std::chrono::microseconds(500)) {
    Cluster cluster;
    ASSERT_TRUE(cluster.settle());
    ASSERT_EQ(cluster.write_at(0), Code::kOk);
    const auto restart_and_accept = [&] {
      for (const std::uint32_t node : {0, 1, 2}) cluster.start(node);
      cluster.world().run_for(seconds(1));
      for (const std::uint32_t node : {0, 1, 2}) {
        cluster.host(node).begin_again(kGroup, {NodeId{0}, NodeId{1}, NodeId{2}});
        cluster.host(node).force_recovery(true);
      }
    };
    cut_all_power(cluster, 3);
    for (const std::uint32_t node : {0, 1, 2}) cluster.disk(node).wipe();
    restart_and_accept();
    cluster.world().run_for(delay);
    cut_all_power(cluster, 3);
    restart_and_accept();
    ASSERT_TRUE(cluster.settle());
    ASSERT_GT(epoch_of(cluster.status(0).value_or(ReplicaStatus{}).term), 0) << delay.count();
  }
}

TEST(Recovery, ALeaderThatSleptThroughAnAcceptedLossDoesNotHideIt) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  cluster.isolate(0);
  cluster.process(0).pause();
  cluster.world().run_for(seconds(5));
  ASSERT_TRUE(cluster.write_at(1) == Code::kOk || cluster.write_at(2) == Code::kOk);
  for (const std::uint32_t node : {1, 2}) cluster.cut_power(node);
  for (const std::uint32_t node : {1, 2}) {
    cluster.disk(node).wipe();
    cluster.start(node);
  }
  cluster.world().run_for(seconds(1));
  for (const std::uint32_t node : {1, 2}) {
    cluster.host(node).begin_again(kGroup, {NodeId{0}, NodeId{1}, NodeId{2}});
    cluster.host(node).force_recovery(true);
  }
  cluster.network().heal();
  cluster.process(0).resume();
  cluster.world().run_for(seconds(5));
  ASSERT_TRUE(cluster.settle());
  EXPECT_GT(epoch_of(cluster.status(0).value_or(ReplicaStatus{}).term), 0);
}

TEST(Recovery, ADiskThatComesBackAfterAnAcceptedLossKeepsItsWrites) {
  for (const bool has_more : {false, true}) {
    Cluster cluster;
    ASSERT_TRUE(cluster.settle());
    ASSERT_EQ(cluster.write_at(0), Code::kOk);
    cluster.world().run_for(seconds(1));
    cluster.kill(2);
    const Ledger before = cluster.ledger();
    if (has_more) {
      ASSERT_EQ(cluster.write_at(0), Code::kOk);
    }
    const LogIndex written = cluster.ledger().acknowledged;
    for (const std::uint32_t node : {0, 1}) cluster.kill(node);
    const sim::Disk::Image unmounted = cluster.disk(1).image();
    for (const std::uint32_t node : {0, 1}) cluster.disk(node).wipe();
    cluster.ledger() = before;
    for (const std::uint32_t node : {0, 1, 2}) cluster.start(node);
    cluster.world().run_for(seconds(1));
    for (const std::uint32_t node : {0, 1, 2}) cluster.host(node).force_recovery(true);
    ASSERT_TRUE(cluster.settle());

    cluster.kill(1);
    cluster.disk(1).restore(unmounted);
    for (int starts = 0; starts < 2; ++starts) {
      cluster.start(1);
      cluster.world().run_for(seconds(3));
      const ReplicaStatus returned = cluster.status(1).value_or(ReplicaStatus{});
      EXPECT_EQ(returned.is_written_off, has_more);
      EXPECT_EQ(cluster.host(1).caught_up(kGroup), !has_more);
      EXPECT_EQ(epoch_of(cluster.host(1).entries(kGroup)->position(written).term), 0);
      EXPECT_TRUE(cluster.write_within(seconds(2)));
      cluster.kill(1);
    }
  }
}

TEST(Recovery, OneOfFiveRecoversWhileAnotherIsDown) {
  Cluster cluster({.nodes = 5, .voters = 5});
  ASSERT_TRUE(cluster.settle());
  cluster.kill(4);
  cluster.kill(0);
  cluster.disk(0).wipe();
  cluster.start(0);
  cluster.world().run_for(seconds(3));
  ASSERT_TRUE(cluster.host(0).caught_up(kGroup));
  cluster.kill(3);
  EXPECT_TRUE(cluster.write_within(seconds(2)));
}

// Only what is known to be committed tells a log from one of another history that has no place in
// common with it.
TEST(Recovery, AnIdleGroupRemembersThatItsEraIsCommitted) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  ASSERT_EQ(cluster.write_at(0), Code::kOk);
  cut_all_power(cluster, 3);
  for (const std::uint32_t node : {0, 1, 2}) cluster.start(node);
  ASSERT_TRUE(cluster.settle());
  cluster.world().run_for(seconds(1));
  const LogIndex era = cluster.host(0).entries(kGroup)->lineage().eras.rbegin()->first;
  cut_all_power(cluster, 3);
  for (const std::uint32_t node : {0, 1, 2}) {
    cluster.start(node);
    cluster.world().run_for(seconds(1));
    EXPECT_GE(cluster.status(node).value_or(ReplicaStatus{}).commit_index, era);
    cluster.cut_power(node);
  }
}

TEST(Recovery, ACorruptLogIsRepairedFromPeers) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Cluster cluster({.seed = seed, .groups = 3, .options = tiny_options()});
    ASSERT_TRUE(cluster.settle());
    for (std::uint64_t i = 0; i < seed; ++i) ASSERT_EQ(cluster.write_at(0, 3000), Code::kOk);
    cut_all_power(cluster, 3);
    for (int i = 0; i < 3; ++i) ASSERT_TRUE(cluster.disk(0).corrupt());
    for (const std::uint32_t node : {0, 1, 2}) cluster.start(node);
    cluster.world().run_for(seconds(1));
    // Damage that the log doesn't show, as in a last frame, needs no operator.
    const auto damaged = cluster.status(0, kGroup);
    for (const std::uint32_t node : {1, 2}) {
      const bool waits = cluster.status(node, kGroup)->awaits_operator;
      EXPECT_EQ(waits, !damaged || !damaged->is_whole) << "seed " << seed;
      if (waits) cluster.host(node).force_recovery();
    }
    ASSERT_TRUE(cluster.settle()) << "seed " << seed;
    EXPECT_EQ(cluster.read_at(0), Code::kOk);
  }
}

}  // namespace
}  // namespace tarn::replication
