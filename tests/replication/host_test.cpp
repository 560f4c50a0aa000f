// Writes, reads, elections and changes of members. All times here are simulated.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/cluster.hpp"

namespace tarn::replication {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using Kind = MembershipChange::Kind;

std::uint64_t term_at(Cluster& cluster, std::uint32_t node) {
  return cluster.status(node).value_or(ReplicaStatus{}).term;
}

TEST(Host, NewGroupsServeBeforeAnyTimerFires) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    Cluster cluster({.seed = seed, .nodes = 5, .voters = seed % 2 == 0 ? 3U : 5U, .groups = 5});
    EXPECT_TRUE(cluster.settle(HostOptions{}.tick)) << "seed " << seed;
  }
}

TEST(Host, OnlyTheLeaderWritesAndReads) {
  Cluster cluster({.nodes = 4});
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.write_at(0), Code::kOk);
  EXPECT_EQ(cluster.read_at(0), Code::kOk);
  for (const std::uint32_t node : {1, 3}) {
    EXPECT_EQ(cluster.write_at(node), Code::kNotLeader);
    EXPECT_EQ(cluster.read_at(node), Code::kNotLeader);
  }
  EXPECT_EQ(cluster.host(1).leader_of(kGroup), NodeId{0});
  EXPECT_EQ(cluster.write_at(0, kMaxEntryBytes), Code::kLimit);
  EXPECT_EQ(cluster.write_at(0, 1 << 20), Code::kOk);
}

TEST(Host, FollowersLearnOfACommitWithoutAHeartbeat) {
  Cluster cluster({.options = {.tick = seconds(1000)}});
  ASSERT_TRUE(cluster.settle());
  ASSERT_EQ(cluster.write_at(0), Code::kOk);
  const auto await = [&](LogIndex index, Duration patience) {
    const auto begin = [&](Done<> done) {
      cluster.host(2).await_applied(kGroup, index, patience, std::move(done));
    };
    return cluster.world().await(begin).code();
  };
  EXPECT_EQ(await(cluster.ledger().acknowledged, seconds(1)), Code::kOk);
  EXPECT_EQ(await(cluster.ledger().acknowledged + 1, {}), Code::kNotLeader);
}

TEST(Host, AWriteNeedsOneFollowerAndTheOtherGetsManyAtOnce) {
  Cluster cluster({.options = {.tick = seconds(1000), .linger = seconds(1)}});
  ASSERT_TRUE(cluster.settle());
  cluster.world().run_for(seconds(3));
  std::map<NodeId, int> messages;
  cluster.world().on_request = [&](sim::Process&, const net::Request& sent) {
    ++messages[sent.to.node];
  };
  for (int i = 0; i < 50; ++i) ASSERT_EQ(cluster.write_at(0), Code::kOk);
  for (int i = 0; i < 50; ++i) ASSERT_EQ(cluster.read_at(0), Code::kOk);
  EXPECT_EQ(messages[NodeId{1}], 100);
  EXPECT_EQ(messages[NodeId{2}], 0);
  cluster.world().run_for(seconds(3));
  EXPECT_EQ(messages[NodeId{2}], 1);
  const auto saved = [&](Done<> done) {
    cluster.host(2).await_saved(kGroup, cluster.ledger().acknowledged, {}, std::move(done));
  };
  EXPECT_TRUE(cluster.world().await(saved).ok());
}

TEST(Host, ASilentFollowerDelaysOneWrite) {
  constexpr Duration kLinger = seconds(1);
  Cluster cluster({.options = {.tick = seconds(1000), .linger = kLinger}});
  ASSERT_TRUE(cluster.settle());
  cluster.world().run_for(3 * kLinger);
  cluster.process(1).pause();
  const Duration began = cluster.world().now();
  for (int i = 0; i < 50; ++i) ASSERT_EQ(cluster.write_at(0), Code::kOk);
  EXPECT_LT(cluster.world().now() - began, 2 * kLinger);
}

TEST(Host, ALostLeaderIsReplacedWithinOneAndAHalfSeconds) {
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    const std::uint32_t size = seed % 2 == 0 ? 3 : 5;
    Cluster cluster({.seed = seed, .nodes = size, .voters = size});
    ASSERT_TRUE(cluster.settle());
    cluster.world().run_for(cluster.world().random().between(Duration{}, seconds(1)));
    if (seed % 3 == 0) cluster.kill(0);
    if (seed % 3 == 1) cluster.isolate(0);
    for (std::uint32_t node = 1; seed % 3 == 2 && node < size; ++node) cluster.cut(node, 0);
    EXPECT_TRUE(cluster.write_within(milliseconds(1500))) << "seed " << seed;
  }
}

TEST(Host, ARestingGroupKeepsItsLeaderAndReplacesALostOneInTime) {
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    const std::uint32_t size = seed % 2 == 0 ? 3 : 5;
    Cluster cluster({.seed = seed, .nodes = size, .voters = size});
    ASSERT_TRUE(cluster.settle());
    const std::uint64_t term = term_at(cluster, 0);
    cluster.world().run_for(cluster.world().random().between(seconds(10), seconds(11)));
    EXPECT_EQ(term_at(cluster, 0), term) << "seed " << seed;
    seed % 3 == 0 ? cluster.kill(0) : cluster.isolate(0);
    EXPECT_TRUE(cluster.write_within(milliseconds(1500))) << "seed " << seed;
  }
}

TEST(Host, ANodeThatIsSetAsideGivesUpItsLeadButKeepsItsVote) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  const auto leader_after = [&](Duration time) {
    cluster.world().run_for(time);
    return cluster.host(2).leader_of(kGroup);
  };
  cluster.world().avoided = {NodeId{0}};
  EXPECT_EQ(leader_after(milliseconds(700)), NodeId{1});
  EXPECT_EQ(leader_after(seconds(30)), NodeId{1});
  cluster.world().avoided = {};
  EXPECT_EQ(leader_after(seconds(2)), NodeId{0});

  cluster.world().avoided = {NodeId{0}};
  EXPECT_EQ(leader_after(seconds(1)), NodeId{1});
  cluster.kill(1);
  EXPECT_TRUE(cluster.write_within(milliseconds(1500)));
  EXPECT_EQ(leader_after(seconds(3)), NodeId{2});
}

TEST(Host, ACutOffLeaderAnswersNothing) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  cluster.isolate(0);
  EXPECT_EQ(cluster.write_at(0), Code::kUnreachable);
  cluster.network().heal();
  ASSERT_TRUE(cluster.settle());
  cluster.isolate(0);
  EXPECT_EQ(cluster.read_at(0), Code::kNotLeader);
}

TEST(Host, ALeaderThatWasPausedServesNoStaleRead) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  cluster.process(0).pause();
  cluster.isolate(0);
  ASSERT_TRUE(cluster.write_within(seconds(2)));
  cluster.process(0).resume();
  EXPECT_EQ(cluster.read_at(0), Code::kNotLeader);
}

TEST(Host, AFollowerThatWasPausedOrCutOffDeposesNobody) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  const std::uint64_t term = term_at(cluster, 0);
  cluster.process(1).pause();
  cluster.world().run_for(seconds(10));
  cluster.process(1).resume();
  cluster.cut(0, 2);
  cluster.world().run_for(seconds(10));
  cluster.network().heal();
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(term_at(cluster, 0), term);
}

TEST(Host, ElectionsSucceedOnDisksSlowerThanTheTimeout) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Cluster cluster({.seed = seed});
    ASSERT_TRUE(cluster.settle());
    cluster.world().offload_delay = milliseconds(500);
    cluster.kill(0);
    EXPECT_TRUE(cluster.write_within(seconds(60))) << "seed " << seed;
  }
}

TEST(Host, LeadershipIsHandedOverAndReturns) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  const auto hand_over = [&](std::uint32_t to) {
    const auto begin = [&](Done<> done) {
      cluster.host(0).transfer_leadership(kGroup, NodeId{to}, std::move(done));
    };
    return cluster.world().await(begin).code();
  };
  EXPECT_EQ(hand_over(7), Code::kInvalid);
  EXPECT_EQ(hand_over(2), Code::kOk);
  EXPECT_TRUE(cluster.write_within(milliseconds(100)));
  EXPECT_EQ(cluster.leader(), 2);
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.leader(), 0);

  cluster.kill(1);
  ASSERT_EQ(cluster.write_at(0), Code::kOk);
  EXPECT_EQ(hand_over(1), Code::kBusy);
  EXPECT_EQ(cluster.write_at(0), Code::kOk);
}

TEST(Host, ALaggardGetsASnapshotAndTheLogStaysSmall) {
  Cluster cluster({.options = tiny_options()});
  ASSERT_TRUE(cluster.settle());
  cluster.isolate(2);
  for (int i = 0; i < 1000; ++i) {
    ASSERT_EQ(cluster.write_at(0, 100), Code::kOk);
    ASSERT_LE(cluster.disk(0).bytes_stored(), 5 * tiny_options().segment_bytes);
  }
  cluster.network().heal();
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.ledger().restores, 1);
}

TEST(Host, AFullBacklogRefusesProposals) {
  Cluster cluster({.options = tiny_options()});
  ASSERT_TRUE(cluster.settle());
  cluster.propose(0, kGroup, tiny_options().backlog_bytes, [](const Result<Nothing>&) {});
  EXPECT_EQ(cluster.write_at(0), Code::kBusy);
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.write_at(0), Code::kOk);
}

TEST(Host, AMemberIsReplaced) {
  Cluster cluster({.nodes = 4, .options = tiny_options()});
  ASSERT_TRUE(cluster.settle());
  for (int i = 0; i < 50; ++i) ASSERT_EQ(cluster.write_at(0), Code::kOk);
  EXPECT_EQ(cluster.change_at(0, Kind::kPromote, 3), Code::kInvalid);
  cluster.isolate(3);
  EXPECT_EQ(cluster.change_at(0, Kind::kAddLearner, 3), Code::kOk);
  EXPECT_EQ(cluster.change_at(0, Kind::kPromote, 3), Code::kBusy);
  cluster.network().heal();
  cluster.world().run_for(seconds(1));
  EXPECT_EQ(cluster.change_at(0, Kind::kPromote, 3), Code::kOk);
  EXPECT_EQ(cluster.change_at(0, Kind::kPromote, 3), Code::kOk);

  EXPECT_EQ(cluster.change_at(0, Kind::kRemove, 0), Code::kNotLeader);
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster.change_at(1, Kind::kRemove, 0), Code::kOk);
  EXPECT_THAT(cluster.host(1).members(kGroup).voters, ElementsAre(NodeId{1}, NodeId{2}, NodeId{3}));

  cluster.host(0).drop(kGroup, {});
  cluster.world().run_for(seconds(1));
  cluster.cut_power(0);
  cluster.start(0);
  cluster.world().run_for(seconds(1));
  EXPECT_FALSE(cluster.status(0));

  EXPECT_EQ(cluster.change_at(1, Kind::kAddLearner, 0), Code::kOk);
  EXPECT_TRUE(cluster.settle());
}

TEST(Host, ALeaderWhoseSyncFailsHandsOver) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  cluster.disk(0).fail_next_sync();
  EXPECT_EQ(cluster.write_at(0), Code::kOk);
  cluster.world().run_for(seconds(5));
  EXPECT_EQ(cluster.host(0).log_health().code, Code::kIo);
  EXPECT_EQ(cluster.leader(), 1);
  EXPECT_EQ(cluster.write_at(1), Code::kOk);
}

TEST(Host, FullDisksRefuseWritesButServeReadsAndThenResume) {
  Cluster cluster;
  ASSERT_TRUE(cluster.settle());
  for (const std::uint32_t node : {1, 2}) cluster.disk(node).set_capacity(0);
  EXPECT_EQ(cluster.write_at(0, 100'000), Code::kUnreachable);
  EXPECT_EQ(cluster.write_at(0), Code::kNoSpace);
  EXPECT_EQ(cluster.read_at(0), Code::kOk);
  EXPECT_TRUE(cluster.ledger().applied.empty());
  cluster.disk(1).unlimit_capacity();
  EXPECT_TRUE(cluster.write_within(seconds(2)));
}

}  // namespace
}  // namespace tarn::replication
