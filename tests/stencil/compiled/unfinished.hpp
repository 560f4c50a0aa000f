// Counts what each worker's bodies have begun and not ended, which shows a skipped destructor.
#pragma once

#include "scenario.hpp"

namespace tarn::scenario {

// It grows with each watched loop, so that what earlier ones have left in a worker doesn't count.
inline int none_unfinished = 0;

[[gnu::always_inline]] inline void note_begun() {
  unwatched() = std::max(+unwatched(), none_unfinished) + 1;
}
[[gnu::always_inline]] inline void note_ended() { unwatched() = unwatched() - 1; }

struct Guard {
  Guard() { note_begun(); }
  Guard(const Guard&) = delete;
  ~Guard() { note_ended(); }
};

// The most that `loops` leave unfinished on any thread. A try that is given up runs no destructors,
// as when a busy machine makes a node seem silent. So this counts in a run that has no such try, as
// TARN_REPORT=2 tells.
inline Index most_unfinished_after(const std::function<void()>& loops) {
  constexpr int kMostRuns = 20;
  for (int run = 0; run < kMostRuns; ++run) {
    none_unfinished += 1 << 18;
    ::testing::internal::CaptureStderr();
    EXPECT_EQ(error_from(loops), "no error");
    if (::testing::internal::GetCapturedStderr().find(" setbacks=") == std::string::npos)
      return reduce(spread(4096), max,
                    [](Index) -> Index { return std::max(unwatched() - none_unfinished, 0); });
  }
  ADD_FAILURE() << "every run had a setback";
  return 0;
}

}  // namespace tarn::scenario
