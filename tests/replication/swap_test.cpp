// One voter taking another's place.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/cluster.hpp"

namespace tarn::replication {
namespace {

using std::chrono::seconds;
using testing::UnorderedElementsAre;
using Kind = MembershipChange::Kind;

// Leaves node 3 taking the place of node 2.
void begin_swap(Cluster& cluster) {
  ASSERT_TRUE(cluster.settle());
  ASSERT_EQ(cluster.change_at(0, Kind::kAddLearner, 3), Code::kOk);
  cluster.world().run_for(seconds(1));
  const auto swap = [&](Done<> done) {
    cluster.host(0).change_membership(kGroup, {Kind::kSwap, NodeId{3}, NodeId{2}}, std::move(done));
  };
  ASSERT_EQ(cluster.world().await(swap).code(), Code::kOk);
  ASSERT_TRUE(cluster.settle());
}

TEST(Swap, SurvivesAnyOneNodeOrBothOfItsOwnAndNoMore) {
  for (std::uint32_t one = 0; one < 4; ++one) {
    for (std::uint32_t other = one; other < 4; ++other) {
      Cluster cluster({.nodes = 4});
      begin_swap(cluster);
      cluster.kill(one);
      if (other != one) cluster.kill(other);
      EXPECT_EQ(cluster.write_within(seconds(5)), one == other || one == 2) << one << other;
    }
  }
}

TEST(Swap, OutlastsAPowerCutAndEndsEitherWay) {
  for (const std::uint32_t leaving : {2, 3}) {
    Cluster cluster({.nodes = 4});
    begin_swap(cluster);
    for (std::uint32_t node = 0; node < 4; ++node) cluster.cut_power(node);
    for (const std::uint32_t node : {0, 1}) cluster.start(node);
    EXPECT_FALSE(cluster.write_within(seconds(2)));
    for (const std::uint32_t node : {0, 1}) cluster.host(node).force_recovery();
    ASSERT_TRUE(cluster.write_within(seconds(2)));

    EXPECT_EQ(cluster.change_at(0, Kind::kRemove, 1), Code::kInvalid);
    ASSERT_EQ(cluster.change_at(0, Kind::kRemove, leaving), Code::kOk);
    const Membership members = cluster.host(0).members(kGroup);
    EXPECT_THAT(members.voters, UnorderedElementsAre(NodeId{0}, NodeId{1}, NodeId{5 - leaving}));
    EXPECT_FALSE(members.swap.exists());
  }
}

}  // namespace
}  // namespace tarn::replication
