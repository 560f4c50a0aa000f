// Counts what each worker's bodies have begun and not ended, which shows a skipped destructor.
#pragma once

#include "scenario.hpp"

namespace tarn::scenario {

[[gnu::always_inline]] inline void note_begun() { unwatched() = unwatched() + 1; }
[[gnu::always_inline]] inline void note_ended() { unwatched() = unwatched() - 1; }

struct Guard {
  Guard() { note_begun(); }
  Guard(const Guard&) = delete;
  ~Guard() { note_ended(); }
};

// The most that `loops` leave unfinished on any node's one thread. A try that is given up runs no
// destructors. But every node holds writes of the first loop, so the step then starts from that.
inline Index most_unfinished_after(const std::function<void()>& loops) {
  const auto everywhere = fresh<int>("everywhere", spread(4096));
  Index most = -1;
  step([&] {
    forall(everywhere.domain(), [=](Index i) { unwatched() = 0, everywhere(i) = 1; });
    EXPECT_EQ(error_from(loops), "no error");
    most = reduce(everywhere.domain(), max, [](Index) -> Index { return unwatched(); });
  });
  return most;
}

}  // namespace tarn::scenario
