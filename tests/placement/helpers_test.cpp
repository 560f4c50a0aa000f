#include "placement/helpers.hpp"

#include <gtest/gtest.h>

namespace tarn::placement {
namespace {

using namespace std::chrono_literals;

// A range takes two fifths of a second.
LoadReport report_of_sweeps(const std::vector<std::uint32_t>& ranges_ahead) {
  LoadReport report;
  for (const std::uint32_t ranges : ranges_ahead)
    report.workers.push_back({.node = static_cast<NodeId>(report.workers.size()),
                              .run = {1000, 1e5},
                              .may_help = ranges == 0,
                              .ranges_ahead = ranges,
                              .range_ns = 400e6});
  return report;
}

std::size_t count_helps(const std::vector<Help>& helps, NodeId Help::*side, std::uint32_t node) {
  return std::ranges::count(helps, NodeId{node}, side);
}

TEST(Helpers, ServeWhoeverHasLongestToGo) {
  LoadReport report = report_of_sweeps({0, 20, 10});
  report.workers[2].range_ns = 1200e6;
  const std::vector<Help> helps = Helpers(false).assign(report, 2s, 2s);
  EXPECT_EQ(helps.size(), 3U);
  EXPECT_EQ(count_helps(helps, &Help::from, 2), 3U);
}

TEST(Helpers, LeaveATailThatIsShortBesideTheLoop) {
  EXPECT_TRUE(Helpers(false).assign(report_of_sweeps({0, 0, 2}), 1s, 1s).empty());
  EXPECT_EQ(Helpers(false).assign(report_of_sweeps({0, 0, 4}), 1s, 1s).size(), 2U);
  EXPECT_TRUE(Helpers(false).assign(report_of_sweeps({0, 0, 20}), 200s, 200s).empty());
}

TEST(Helpers, TrustNoReportThatMayBeOlderThanTheirLastChoice) {
  Helpers helpers(false);
  const LoadReport report = report_of_sweeps({0, 0, 30});
  EXPECT_EQ(helpers.assign(report, 1s, 2s).size(), 6U);
  EXPECT_TRUE(helpers.assign(report, 2s, 3s).empty());
  EXPECT_EQ(helpers.assign(report, 3s, 3s).size(), 6U);
}

TEST(Helpers, NoWorkerBothGivesAndTakesAndNoSlowOneTakes) {
  Helpers helpers(false);
  LoadReport report = report_of_sweeps({0, 0, 0, 4});
  report.workers[1].run.ns *= 2;
  const std::vector<Help> helps = helpers.assign(report, 1s, 1s);
  EXPECT_EQ(helps.size(), 2U);
  EXPECT_EQ(count_helps(helps, &Help::to, 1), 0U);
  EXPECT_TRUE(helpers.assign(report_of_sweeps({5, 0, 5, 0}), 9s, 9s).empty());
  const std::vector<Help> later = helpers.assign(report_of_sweeps({0, 5, 0, 0}), 9s, 9s);
  EXPECT_FALSE(later.empty());
  EXPECT_EQ(count_helps(later, &Help::to, 3), 0U);
}

}  // namespace
}  // namespace tarn::placement
