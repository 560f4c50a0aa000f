#include "node/memory_shares.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tarn::node {
namespace {

using ::testing::ElementsAre;

constexpr std::uint64_t kMiB = 1 << 20;

TEST(MemoryShares, AreWhatTheNodeLeavesInEqualParts) {
  EXPECT_THAT(memory_shares(1000 * kMiB, 100 * kMiB, {{}}), ElementsAre(900 * kMiB));
  EXPECT_THAT(memory_shares(1000 * kMiB, 100 * kMiB, {{880 * kMiB}, {}, {200 * kMiB}}),
              ElementsAre(300 * kMiB, 300 * kMiB, 300 * kMiB));
  EXPECT_THAT(memory_shares(100 * kMiB, 90 * kMiB, {{}}), ElementsAre(50 * kMiB));
}

TEST(MemoryShares, GoFromAWorkerThatUsesLittleToOneThatIsShort) {
  EXPECT_THAT(memory_shares(1000 * kMiB, 100 * kMiB, {{10 * kMiB}, {440 * kMiB}}),
              ElementsAre(52 * kMiB, 848 * kMiB));
}

TEST(MemoryShares, GoByWeightWhenAllAreShort) {
  EXPECT_THAT(memory_shares(1000 * kMiB, 100 * kMiB,
                            {{.resident = 400 * kMiB, .weight = 0.125}, {400 * kMiB}}),
              ElementsAre(100 * kMiB, 800 * kMiB));
}

TEST(MemoryShares, AreGivenOnlyAsOthersFreeThem) {
  MemoryUse full{.allowance = 450 * kMiB};
  for (std::uint64_t mib = 800; mib >= 450; mib -= 10) {
    full.look(mib * kMiB);
    const auto allowances = memory_allowances(1000 * kMiB, 100 * kMiB, {full, {}});
    EXPECT_EQ(allowances[0], 450 * kMiB);
    EXPECT_NEAR(static_cast<double>(allowances[1]) / kMiB, 900 - mib, 0.01);
  }
}

TEST(MemoryShares, DoNotGrowByBeingExceeded) {
  const MemoryUse full{.resident = 800 * kMiB, .allowance = 450 * kMiB};
  const MemoryUse eager{.resident = 110 * kMiB, .allowance = 100 * kMiB};
  EXPECT_EQ(memory_allowances(1000 * kMiB, 100 * kMiB, {full, eager})[1], 100 * kMiB);
}

TEST(MemoryShares, LeaveSeveralNewcomersRoomToOvershoot) {
  const MemoryUse full{.resident = 800 * kMiB, .allowance = 300 * kMiB};
  const auto allowances = memory_allowances(1000 * kMiB, 100 * kMiB, {full, {}, {}});
  EXPECT_NEAR(static_cast<double>(allowances[1] + allowances[2]) / kMiB, 92, 0.01);
}

TEST(MemoryShares, MakeNobodySpillForAWeightyNewcomerWhileThereIsRoom) {
  std::vector workers(19,
                      MemoryUse{.resident = 60 * kMiB, .allowance = 300 * kMiB, .weight = 0.005});
  workers.emplace_back();
  const auto allowances = memory_allowances(6000 * kMiB, 100 * kMiB, workers);
  EXPECT_GE(allowances.front(), 120 * kMiB);
  EXPECT_GE(allowances.back(), 3000 * kMiB);
}

TEST(MemoryShares, AreNotHeldBackByAHoarder) {
  MemoryUse hoarder{.allowance = 450 * kMiB};
  for (std::uint64_t look = 0; look < 12; ++look) hoarder.look((900 + look % 2 * 50) * kMiB);
  EXPECT_THAT(memory_allowances(1000 * kMiB, 100 * kMiB, {hoarder, {}}),
              ElementsAre(450 * kMiB, 450 * kMiB));
}

}  // namespace
}  // namespace tarn::node
