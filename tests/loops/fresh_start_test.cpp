#include "caller/loops/fresh_start.hpp"

#include <gtest/gtest.h>

#include "history/use.hpp"

namespace tarn::loops {
namespace {

// Of a node that took twice the usual time, and spent the extra on `use`, over a usual node's.
double relative_pace(history::Use use, std::chrono::seconds usual) {
  const auto seconds = static_cast<float>(usual.count());
  history::Part quick{
      .threads = 2, .seconds = seconds, .split = std::vector<float>(history::kUses), .work = 1000};
  quick.split[static_cast<std::size_t>(history::Use::kComputing)] = 2 * seconds;
  history::Part slow = quick;
  slow.seconds += seconds;
  slow.split[static_cast<std::size_t>(use)] += 2 * seconds;
  return pace_of(slow, usual, 1) / pace_of(quick, usual, 1);
}

TEST(PaceOfANode, CountsSlowCoresOnlyInALongPass) {
  for (const history::Use use : {history::Use::kComputing, history::Use::kBlocked}) {
    EXPECT_DOUBLE_EQ(relative_pace(use, std::chrono::seconds(1)), 1);
    EXPECT_DOUBLE_EQ(relative_pace(use, std::chrono::seconds(8)), 0.5);
  }
}

TEST(PaceOfANode, AlwaysCountsTimeWithoutACoreAndNeverWaitsForOthers) {
  for (const auto usual : {std::chrono::seconds(1), std::chrono::seconds(8)}) {
    EXPECT_DOUBLE_EQ(relative_pace(history::Use::kCore, usual), 0.5);
    EXPECT_DOUBLE_EQ(relative_pace(history::Use::kStopped, usual), 0.5);
    EXPECT_DOUBLE_EQ(relative_pace(history::Use::kPeers, usual), 1);
  }
}

}  // namespace
}  // namespace tarn::loops
