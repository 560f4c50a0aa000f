// Which series of faults can end a loop.
#include "caller/loops/fault_run.hpp"

#include <gtest/gtest.h>

namespace tarn::loops {
namespace {

using namespace std::chrono_literals;

// How many tries, each lasting so long and meeting the next of `nodes` nodes, are made.
int tries_made(Duration each, std::uint32_t nodes) {
  FaultRun run;
  Time now;
  for (std::uint32_t tries = 1;; ++tries) {
    now += each;
    run.note_try(each, NodeId{tries % nodes});
    if (run.add(now) >= FaultRun::kLongest) return static_cast<int>(tries);
  }
}

TEST(FaultRun, OfOneNodeOrOfTriesThatFailAtOnceEndsAfterAMinute) {
  EXPECT_EQ(tries_made(5s, 1), 13);
  EXPECT_EQ(tries_made(500ms, 4), 121);
}

TEST(FaultRun, StartsAgainAfterProgressButNotForEver) {
  EXPECT_EQ(tries_made(5s, 4), 1012);
  EXPECT_EQ(tries_made(1h, 1), 1008);
}

TEST(FaultRun, NeverEndsWhileFaultsComeFromOutside) {
  FaultRun run;
  Time now;
  for (int tries = 0; tries < 100'000; ++tries) {
    now += 500ms;
    run.note_try(500ms, NodeId{});
    if (tries % 20 == 0) run.forgive();
    ASSERT_LT(run.add(now), FaultRun::kLongest);
  }
}

}  // namespace
}  // namespace tarn::loops
