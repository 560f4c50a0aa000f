#include "store/blocks/expired_births.hpp"

#include <gtest/gtest.h>

namespace tarn::blocks {
namespace {

TEST(ExpiredBirths, StaysSmallAndLeavesOpenTheTimeThatAClockLeapt) {
  constexpr std::uint32_t kNow = 1'800'000'000;
  constexpr std::uint32_t kNextYear = kNow + 365 * 24 * 3600;
  constexpr std::uint32_t kSpan = 70'000;
  ExpiredBirths expired;
  for (std::uint32_t step = 7; step < kSpan; step += 7) {
    expired.add(kNow - step);
    expired.add(kNextYear + step);
  }
  for (std::uint32_t step = 7; step < kSpan; step += 7) {
    ASSERT_TRUE(expired.contains(kNow - step) && expired.contains(kNextYear + step));
  }
  EXPECT_FALSE(expired.contains(kNow));
  EXPECT_LT(wire::encode_flat(expired).size(), 2048);
}

}  // namespace
}  // namespace tarn::blocks
