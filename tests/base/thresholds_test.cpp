#include "base/thresholds.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tarn {
namespace {

TEST(Thresholds, SeedsGiveEachBothItsUsualValueAndSmallerOnes) {
  for (int k = 0; k < static_cast<int>(Threshold::kCount); ++k) {
    const auto which = static_cast<Threshold>(k);
    const std::int64_t usual = threshold(which);
    std::set<std::int64_t> drawn;
    for (std::uint64_t seed = 1; seed <= 64; ++seed) {
      draw_thresholds(seed);
      const std::int64_t value = threshold(which);
      draw_thresholds(0);
      EXPECT_EQ(threshold(which), usual);
      draw_thresholds(seed);
      EXPECT_EQ(threshold(which), value);
      drawn.insert(value);
    }
    draw_thresholds(0);
    EXPECT_EQ(*drawn.rbegin(), usual) << k;
    EXPECT_GT(drawn.size(), 2) << k;
  }
}

TEST(Thresholds, ASeedThatIsNoNumberIsRefused) {
  setenv("TARN_THRESHOLDS", "tiny", 1);
  EXPECT_EQ(draw_thresholds_as_asked().code(), Code::kInvalid);
  unsetenv("TARN_THRESHOLDS");
  EXPECT_EQ(*draw_thresholds_as_asked(), 0);
}

}  // namespace
}  // namespace tarn
