#include "node/health/counters.hpp"

#include <gtest/gtest.h>

#include "placement/gauge.hpp"

namespace tarn::health {
namespace {

using namespace std::chrono_literals;

// Of a transfer of 200 ms at a fiftieth of the usual rate, while that much was stolen.
bool is_in_doubt_after(std::vector<Duration> stolen) {
  const CoreWaits before{.stolen = std::vector<Duration>(stolen.size())};
  placement::Gauge gauge;
  gauge.add(2e6, 200ms, 100e6, delay_between(before, {.stolen = std::move(stolen)}));
  return gauge.is_in_doubt();
}

TEST(StolenTime, ExcusesASlowTransferIfOneCoreLostMostOrAllLostMuch) {
  EXPECT_TRUE(is_in_doubt_after({0ms, 0ms, 120ms, 0ms}));
  EXPECT_TRUE(is_in_doubt_after({60ms, 60ms, 60ms, 60ms}));
}

TEST(StolenTime, OfTheUsualHostExcusesNothingHoweverManyCoresThereAre) {
  EXPECT_FALSE(is_in_doubt_after({}));
  for (const std::size_t cores : {4, 256})
    EXPECT_FALSE(is_in_doubt_after(std::vector<Duration>(cores, 20ms)));
}

TEST(StolenTime, IsReadForEachOfTheNodesCores) {
  EXPECT_EQ(core_waits().stolen.size(), own_cores().count);
  EXPECT_GT(own_cores().count, 0);
}

}  // namespace
}  // namespace tarn::health
