// Which predictions of a unit's time a plan may rest on.
#include "placement/estimate.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tarn::placement {
namespace {

void measure(Estimate& estimate, double each_ns, double for_ns = 10e6) {
  estimate.check({for_ns / each_ns, for_ns});
}

TEST(Estimate, IsUnknownUntilItHasBeenChecked) {
  Estimate estimate;
  measure(estimate, 100);
  EXPECT_EQ(estimate.ns(), 0);
  measure(estimate, 120);
  EXPECT_FLOAT_EQ(estimate.ns(), 100);
}

TEST(Estimate, IsUnknownOnceItHasProvedWrongUntilTheNextHolds) {
  for (const double memory_ns : {0.0, 100e6}) {
    Estimate estimate(memory_ns);
    measure(estimate, 5000), measure(estimate, 5000);
    measure(estimate, 5);
    EXPECT_EQ(estimate.ns(), 0);
    measure(estimate, 5);
    EXPECT_FLOAT_EQ(estimate.ns(), 5);
  }
}

TEST(Estimate, NoSingleStallRaisesIt) {
  std::mt19937 random(std::random_device{}());
  for (const double memory_ns : {0.0, 100e6}) {
    Estimate estimate(memory_ns);
    for (int turn = 0; turn < 1000; ++turn) {
      measure(estimate, 100), measure(estimate, 100);
      const double stall_ns = std::pow(10, std::uniform_real_distribution(6.0, 10.0)(random));
      estimate.check({static_cast<double>(1 + random() % 100), stall_ns});
      ASSERT_LE(estimate.ns(), 4 * 100) << stall_ns;
    }
  }
}

TEST(Estimate, ALoopsLastFewUnitsHardlyChangeIt) {
  Estimate estimate(100e6);
  for (int round = 0; round < 10; ++round) measure(estimate, 2000, 100e6);
  for (int round = 0; round < 3; ++round) measure(estimate, 1e6, 2e6);
  EXPECT_LT(estimate.ns(), 3000);
}

TEST(Estimate, FollowsALastingSlowdownWithinASecond) {
  Estimate estimate(100e6);
  for (int round = 0; round < 10; ++round) measure(estimate, 2000, 100e6);
  for (int round = 0; round < 8; ++round) measure(estimate, 20'000, 125e6);
  EXPECT_GT(estimate.ns(), 19'000);
}

}  // namespace
}  // namespace tarn::placement
