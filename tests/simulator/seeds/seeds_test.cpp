#include <gtest/gtest.h>

#include "simulator/simulation.hpp"

namespace tarn::sim {
namespace {

constexpr int kSeeds = 2000;
constexpr int kSeedsPerShard = 50;

class Seeds : public testing::TestWithParam<int> {};

TEST_P(Seeds, KeepEveryPromise) {
  for (int seed = GetParam(); seed < GetParam() + kSeedsPerShard; ++seed) {
    const Report report = simulate(seed);
    EXPECT_FALSE(report.violation) << report.violation.value_or("");
  }
}

INSTANTIATE_TEST_SUITE_P(From, Seeds, testing::Range(0, kSeeds, kSeedsPerShard),
                         testing::PrintToStringParamName());

TEST(Simulator, ASeedReplaysExactly) {
  for (int seed = 0; seed < 25; ++seed) {
    EXPECT_EQ(simulate(seed).digest, simulate(seed).digest) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tarn::sim
