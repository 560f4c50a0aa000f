#include "placement/spread.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace tarn::placement {
namespace {

std::vector<NodeId> nodes_up_to(std::uint32_t count) {
  std::vector<NodeId> nodes;
  for (std::uint32_t k = 0; k < count; ++k) nodes.push_back(NodeId{k});
  return nodes;
}

// Fifty blocks on each node. The first `hot` blocks have most of the demand, unevenly.
std::vector<Demand> skewed(std::uint32_t nodes, std::uint32_t hot) {
  std::vector<Demand> demands;
  for (std::uint32_t block = 0; block < 50 * nodes; ++block)
    demands.push_back({block, NodeId{block / 50}, block < hot ? 300 + 3000.0 / (block + 1) : 17});
  return demands;
}

double imbalance(const std::vector<Demand>& demands, const Plan& plan, std::size_t nodes) {
  std::vector<double> loads(nodes);
  double total = 0;
  for (const Demand& demand : demands) {
    total += demand.count;
    const std::vector<Share> whole{{demand.owner, demand.count}};
    double shared = 0;
    for (const Share& share : plan.contains(demand.block) ? plan.at(demand.block) : whole) {
      loads[number(share.node)] += share.count;
      shared += share.count;
    }
    EXPECT_NEAR(shared, demand.count, 1e-6);
  }
  return std::ranges::max(loads) * static_cast<double>(nodes) / total;
}

TEST(Spread, EvenDemandStaysWithItsOwners) {
  EXPECT_TRUE(spread(skewed(16, 0), nodes_up_to(16), 1, {}).empty());
}

TEST(Spread, LevelsTheLoadOnFewNodesOrMany) {
  for (const std::uint32_t nodes : {3, 16, 400}) {
    const std::vector<Demand> demands = skewed(nodes, nodes * 5 / 2);
    EXPECT_GT(imbalance(demands, {}, nodes), 2);
    EXPECT_LT(imbalance(demands, spread(demands, nodes_up_to(nodes), 5, {}), nodes), 1.1);
  }
}

TEST(Spread, CopiesNothingThatCostsMoreThanItSaves) {
  EXPECT_TRUE(spread(skewed(16, 40), nodes_up_to(16), 2000, {}).empty());
}

TEST(Spread, PrefersTheNodesThatHadACopy) {
  const Plan earlier{{20, {{NodeId{15}, 1}}}};
  EXPECT_EQ(spread(skewed(16, 40), nodes_up_to(16), 5, earlier).at(20).front().node, NodeId{15});
}

}  // namespace
}  // namespace tarn::placement
