#include "placement/slices.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>
#include <set>

namespace tarn::placement {
namespace {

class SlicedRing {
 public:
  explicit SlicedRing(std::uint32_t nodes) : speeds(nodes, 1), sizes(nodes, 1) {
    for (std::uint32_t k = 0; k < nodes; ++k) {
      const NodeId next{(k + 1) % nodes};
      const NodeId last{(k + 2) % nodes};
      members_.push_back(NodeId{k});
      replicas_.insert(replicas_.end(), {{NodeId{k}, next, last}, {NodeId{k}, last, next}});
      leaders.insert(leaders.end(), 2, NodeId{k});
    }
  }

  void add_group(std::vector<NodeId> replicas) {
    leaders.push_back(replicas.front());
    replicas_.push_back(std::move(replicas));
  }
  void swap_groups(std::size_t one, std::size_t other) {
    std::swap(leaders[one], leaders[other]);
    std::swap(replicas_[one], replicas_[other]);
  }

  HomeTable whole() const { return {choose_homes(leaders, replicas_, members_, speed_of_)}; }
  HomeTable sliced() const { return spread(whole().main, replicas_, fullest, speed_of_, size_of_); }
  double time(const HomeTable& homes) const {
    return time_on(homes, replicas_, speed_of_, size_of_);
  }
  bool can_host(std::size_t group, NodeId node) const {
    return node == whole().main[group] ||
           (speed_of_(node) > 0.3 && std::ranges::count(replicas_[group], node) > 0);
  }

  std::vector<double> speeds;
  std::vector<double> sizes;
  std::vector<NodeId> leaders;
  std::vector<std::size_t> fullest;

 private:
  std::vector<NodeId> members_;
  std::vector<std::vector<NodeId>> replicas_;
  SpeedOf speed_of_ = [this](NodeId node) { return speeds.at(number(node)); };
  SizeOf size_of_ = [this](NodeId node) { return sizes.at(number(node)); };
};

TEST(Slices, DoNotMoveInACalmCluster) {
  SlicedRing ring(12);
  const std::vector<NodeId> firsts = ring.leaders;
  for (const NodeId leader : {NodeId{2}, NodeId{3}}) {
    ring.leaders[4] = leader;
    EXPECT_EQ(ring.sliced().main, firsts);
    EXPECT_TRUE(ring.sliced().apart.empty());
  }
}

TEST(Slices, SpreadTheWorkOfALostOrSlowNode) {
  for (const auto& [nodes, most] : {std::pair(4, 1.35), {12, 1.1}, {48, 1.04}, {400, 1.04}}) {
    for (const double speed : {0.0, 0.1, 0.4, 0.6, 0.8}) {
      SlicedRing ring(nodes);
      ring.speeds[2] = speed;
      EXPECT_LT(ring.time(ring.sliced()), most) << nodes << " nodes, one at " << speed;
      EXPECT_LE(ring.sliced().apart.size(), 40U);
    }
  }
}

TEST(Slices, SpreadAnArrayThatIsInEveryOtherGroup) {
  for (const std::size_t first : {0, 1}) {
    SlicedRing ring(12);
    ring.speeds[2] = 0.5;
    for (std::size_t group = first; group < 24; group += 2) ring.fullest.push_back(group);
    const HomeTable sliced = ring.sliced();
    std::vector<int> held(12);
    for (const std::size_t group : ring.fullest)
      for (const auto& [node, slices] : sliced.homes_of(static_cast<GroupId>(group)))
        held[number(node)] += std::popcount(slices);
    EXPECT_EQ(held[2], 8);
    EXPECT_EQ(std::ranges::max(held), 17);
  }
}

TEST(Slices, EvenOutACalmClusterThatHasLostANodeForGood) {
  SlicedRing ring(48);
  ring.add_group({NodeId{5}, NodeId{6}, NodeId{7}});
  ring.add_group({NodeId{30}, NodeId{7}, NodeId{6}});
  EXPECT_GT(ring.time(ring.whole()), 1.45);
  EXPECT_LT(ring.time(ring.sliced()), 1.04);
}

TEST(Slices, LeaveMoreToANodeWithMoreThreads) {
  SlicedRing ring(12);
  ring.add_group({NodeId{5}, NodeId{6}, NodeId{7}});
  ring.sizes[5] = 1.5;
  EXPECT_EQ(ring.sliced().main, ring.leaders);
  EXPECT_TRUE(ring.sliced().apart.empty());
}

TEST(Slices, EvenOutAnArrayWhoseSharesAreScattered) {
  SlicedRing ring(12);
  ring.swap_groups(1, 4);
  for (std::size_t group = 0; group < 24; group += 2) ring.fullest.push_back(group);
  const HomeTable sliced = ring.sliced();
  std::set<NodeId> homes;
  for (const std::size_t group : ring.fullest) homes.insert(sliced.main[group]);
  EXPECT_EQ(homes.size(), 12U);
  for (const auto& [group, home] : sliced.apart) EXPECT_EQ(number(group) % 2, 1U);
  EXPECT_LT(ring.time(sliced), 1.04);
}

TEST(Slices, GoOnlyToUsefulReplicasAndNeverDoHarm) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    SlicedRing ring(3 + random() % 20);
    for (double& speed : ring.speeds)
      if (random() % 4 == 0) speed = static_cast<double>(random() % 4) / 4;
    const HomeTable sliced = ring.sliced();
    EXPECT_LE(ring.time(sliced), ring.time(ring.whole()));
    for (std::size_t group = 0; group < sliced.main.size(); ++group)
      EXPECT_TRUE(ring.can_host(group, sliced.main[group]));
    std::pair<GroupId, int> reached;
    for (const auto& [group, home] : sliced.apart) {
      EXPECT_TRUE(ring.can_host(number(group), home.node));
      const int first = std::countr_zero(home.slices);
      const int end = std::bit_width(home.slices);
      EXPECT_LE(std::exchange(reached, {group, end}), std::pair(group, first));
      EXPECT_EQ(std::popcount(home.slices), end - first);
    }
  }
}

}  // namespace
}  // namespace tarn::placement
