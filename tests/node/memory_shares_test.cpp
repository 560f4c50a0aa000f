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

}  // namespace
}  // namespace tarn::node
