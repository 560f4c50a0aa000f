// The planner and the routes together, for an array with far more blocks than a sample can meet.
#include <gtest/gtest.h>

#include <random>

#include "placement/planner.hpp"
#include "worker/exchange/routes.hpp"

namespace tarn::exchange {
namespace {

class Handovers : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kNodes = 400;
  static constexpr std::uint32_t kBlocksInGroup = 37'500;
  static constexpr std::uint32_t kBlocks = 2 * kNodes * kBlocksInGroup;
  static constexpr int kSampled = 1 << 16;

  static placement::BlockGroup group_of(std::uint32_t block) {
    return {1, GroupId{block / kBlocksInGroup}, NodeId{block / kBlocksInGroup % kNodes}};
  }

  // The first twentieth of the blocks draws `hot` of the reads, unevenly within itself.
  std::uint32_t draw(double hot) {
    std::uniform_real_distribution unit;
    const double pick = unit(random_);
    return static_cast<std::uint32_t>(kBlocks * (unit(random_) < hot ? pick * pick / 20 : pick));
  }

  placement::Plan plan(double hot, float reads_per_block) {
    placement::Planner::BalancedLoop loop;
    placement::LoadReport load_report;
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      loop.nodes.push_back(NodeId{node});
      load_report.workers.push_back({.node = NodeId{node}, .threads = 1, .is_busy = true});
    }
    const float each = reads_per_block * kBlocks / kSampled;
    for (int k = 0; k < kSampled; ++k) {
      const std::uint32_t block = draw(hot);
      const placement::BlockGroup group = group_of(block);
      const placement::Demand demand{group.owner, 1 << 20, each, each, group.group, kBlocksInGroup};
      load_report.add({.forecast = {{{1, block}, demand}}});
    }
    placement::Holders holders;
    return placement::Planner(loop, holders, 1).answer(load_report, 0).value();
  }

  // Over the mean, for reads that the plan has not seen.
  double busiest(const placement::Plan& plan, double hot) {
    constexpr int kEach = 2000;
    const Routes routes(plan.routes, plan.handovers);
    std::map<std::uint32_t, std::vector<placement::Transfer>> shared;
    for (const placement::Transfer& route : plan.routes) shared[route.block.block].push_back(route);
    std::vector<double> reads(kNodes);
    for (std::uint32_t k = 0; k < kEach * kNodes; ++k) {
      const std::uint32_t block = draw(hot);
      double& rest = reads[number(routes.runner_of(group_of(block), block).node)];
      rest += 1;
      if (!shared.contains(block)) continue;
      for (const placement::Transfer& route : shared[block]) {
        rest -= route.amount;
        reads[number(route.to)] += route.amount;
      }
    }
    return std::ranges::max(reads) / kEach;
  }

 private:
  std::mt19937_64 random_{1};
};

TEST_F(Handovers, SpreadAHotSpotOfAMillionBlocks) {
  EXPECT_GT(busiest({}, 0.58), 30);
  EXPECT_LT(busiest(plan(0.58, 16'384), 0.58), 1.4);
}

TEST_F(Handovers, AreNotMadeForEvenDemand) { EXPECT_TRUE(plan(0, 16'384).handovers.empty()); }

TEST_F(Handovers, AreNotMadeIfTheCopiesCostMoreThanTheReads) {
  EXPECT_TRUE(plan(0.58, 10).handovers.empty());
}

}  // namespace
}  // namespace tarn::exchange
