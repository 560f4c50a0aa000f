#include "placement/helpers.hpp"

#include <gtest/gtest.h>

namespace tarn::placement {
namespace {

using namespace std::chrono_literals;

// A worker with no ranges ahead is idle.
LoadReport report_of_sweeps(const std::vector<std::uint32_t>& ranges_ahead) {
  LoadReport report;
  for (const std::uint32_t ranges : ranges_ahead)
    report.workers.push_back({.node = static_cast<NodeId>(report.workers.size()),
                              .is_busy = ranges > 0,
                              .ranges_ahead = ranges,
                              .run = {1000, 50'000}});
  return report;
}

std::size_t count_helps(const std::vector<Help>& helps, NodeId Help::*side, std::uint32_t node) {
  return std::ranges::count(helps, NodeId{node}, side);
}

TEST(Helpers, WaitForHalfOfTheWorkersAndServeTheFurthestBehindFirst) {
  Helpers helpers(false);
  EXPECT_TRUE(helpers.assign(report_of_sweeps({0, 0, 0, 9}), 100ms).empty());
  EXPECT_TRUE(helpers.assign(report_of_sweeps({0, 1, 2, 9}), 1s).empty());
  const std::vector<Help> helps = helpers.assign(report_of_sweeps({0, 0, 0, 0, 0, 2, 5}), 2s);
  EXPECT_EQ(count_helps(helps, &Help::from, 6), 4U);
  EXPECT_EQ(count_helps(helps, &Help::from, 5), 1U);
  for (std::uint32_t node = 0; node < 5; ++node) EXPECT_EQ(count_helps(helps, &Help::to, node), 1U);
  // Another member's report may be as old.
  EXPECT_TRUE(helpers.assign(report_of_sweeps({0, 0, 0, 0, 0, 2, 5}), 2s).empty());
}

TEST(Helpers, FewHelpersTakeSeveralRangesEach) {
  const std::vector<Help> helps = Helpers(false).assign(report_of_sweeps({0, 0, 13}), 1s);
  EXPECT_EQ(count_helps(helps, &Help::to, 0), 4U);
  EXPECT_EQ(count_helps(helps, &Help::to, 1), 4U);
}

TEST(Helpers, NoWorkerBothGivesAndTakesAndNoSlowOneTakes) {
  Helpers helpers(false);
  LoadReport report = report_of_sweeps({0, 0, 0, 5});
  report.workers[1].run.ns *= 3;
  const std::vector<Help> helps = helpers.assign(report, 1s);
  EXPECT_EQ(helps.size(), 2U);
  EXPECT_EQ(count_helps(helps, &Help::to, 1), 0U);
  EXPECT_TRUE(helpers.assign(report_of_sweeps({5, 0, 5, 0}), 9s).empty());
  const std::vector<Help> later = helpers.assign(report_of_sweeps({0, 5, 0, 0}), 9s);
  EXPECT_EQ(later.size(), 2U);
  EXPECT_EQ(count_helps(later, &Help::to, 3), 0U);
}

}  // namespace
}  // namespace tarn::placement
