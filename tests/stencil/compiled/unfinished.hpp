// Counts what each worker's bodies have begun and not ended, which shows a skipped destructor.
#pragma once

#include "scenario.hpp"
#include "trust.hpp"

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
// so no node may seem silent.
inline Index most_unfinished_after(const std::function<void()>& loops) {
  trust_nodes();
  none_unfinished += 1 << 18;
  EXPECT_EQ(error_from(loops), "no error");
  return reduce(spread(4096), max,
                [](Index) -> Index { return std::max(unwatched() - none_unfinished, 0); });
}

}  // namespace tarn::scenario
