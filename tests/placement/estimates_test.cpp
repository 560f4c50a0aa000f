#include <gtest/gtest.h>

#include <array>

#include "placement/links.hpp"
#include "placement/queues.hpp"
#include "placement/reach.hpp"

namespace tarn::placement {
namespace {

TEST(Average, ShrugsOffAnInterruptionButFollowsAChange) {
  Average time(1);
  for (const double sample : {3e6, 1e3, 1e3, 1e3, 1e3, 1e3, 3e6}) time.add_time(sample, 4);
  EXPECT_LT(time.value(), 2500);
  for (int k = 0; k < 60; ++k) time.add_time(1e5, 4);
  EXPECT_NEAR(time.value(), 1e5, 2e3);
}

TEST(Links, TimesTheRoundTripOnlyOnSmallExchangesThatNoLargeOneHeldUp) {
  Links links;
  for (int k = 0; k < 200; ++k) {
    links.end(links.begin(NodeId{1}), 100, 1e6);
    const Links::UnderWay behind = links.begin(NodeId{1});
    links.end(links.begin(NodeId{1}), 1 << 20, 4e6);
    links.end(behind, 100, 4e6);
  }
  EXPECT_NEAR(links.round_trip_ns(), 1e6, 1e4);
}

TEST(RecentReach, HoldsRecentCallsAndForgetsAnOutlier) {
  CallReach usual;
  usual.include(1, -3);
  CallReach outlier;
  outlier.include(1, 5000);
  RecentReach reach;
  reach.add(outlier);
  reach.add(usual);
  EXPECT_EQ(reach.along(1), (std::pair<std::int64_t, std::int64_t>(-3, 5000)));
  for (int k = 0; k < 600; ++k) reach.add(usual);
  EXPECT_EQ(reach.along(1), (std::pair<std::int64_t, std::int64_t>(-3, 0)));
}

constexpr NodeId kOwner{4};
constexpr std::array kReplicas{kOwner, NodeId{7}, NodeId{9}};

TEST(Queues, SpreadsLongCallsOverReplicasAndLeavesShortOnes) {
  for (const double ran_ns : {1e3, 5e6}) {
    Queues queues;
    queues.begin(kOwner);
    queues.end(kOwner, 0, ran_ns, 0);
    std::map<NodeId, int> calls;
    for (int k = 0; k < 30; ++k) {
      const NodeId node = queues.choose(kOwner, kReplicas, {}, 0);
      queues.begin(node);
      ++calls[node];
    }
    EXPECT_EQ(calls[kOwner], ran_ns > 1e6 ? 10 : 30);
  }
}

TEST(Queues, GoesBeyondTheReplicasOnlyOnceTheyHaveQueues) {
  constexpr std::array kOthers{NodeId{1}};
  Queues queues;
  queues.begin(kOwner);
  queues.end(kOwner, 0, 5e6, 0);
  for (int k = 0; k < 4; ++k) {
    const NodeId node = queues.choose(kOwner, kReplicas, kOthers, 0);
    EXPECT_EQ(node == kOthers[0], k == 3);
    queues.begin(node);
  }
}

TEST(Queues, ReturnsToAnOwnerThatWasBusy) {
  Queues queues;
  queues.begin(kOwner);
  queues.end(kOwner, 50e6, 1e3, 0);
  EXPECT_NE(queues.choose(kOwner, kReplicas, {}, 1e6), kOwner);
  EXPECT_EQ(queues.choose(kOwner, kReplicas, {}, 500e6), kOwner);
}

}  // namespace
}  // namespace tarn::placement
