// Ends a loop whose tries keep failing for no cause that the caller can find. It may be the body
// that overloads or stalls whatever runs it. Kills, pauses, restarts and lost connections never
// count.
#pragma once

#include <optional>
#include <utility>

#include "base/ids.hpp"
#include "base/scheduler.hpp"

namespace tarn::loops {

class FaultRun {
 public:
  static constexpr Duration kLongest = std::chrono::seconds(60);

  // A try that went on for a while starts a new run, unless it met the same node as the last and
  // might have done nothing but wait for it.
  void note_try(Duration lasted, std::optional<NodeId> suspect) {
    const bool is_other = std::exchange(last_suspect_, suspect) != suspect;
    if (lasted < (is_other ? kShortestProgress : kLongest) || ++runs_ > kMostRuns) return;
    count_ = 0;
  }

  // The last try ended by a fault from outside, so the earlier ones may well have too.
  void forgive() { count_ = runs_ = 0; }

  // Counts a fault. Once there have been a few in this run, it gives the time since the first.
  std::optional<Duration> add(Time now) {
    if (count_++ == 0) first_ = now;
    return count_ > kFewestTries ? std::optional(now - first_) : std::nullopt;
  }
  int count() const { return count_; }

 private:
  static constexpr Duration kShortestProgress = std::chrono::seconds(1);
  static constexpr int kFewestTries = 8;
  static constexpr int kMostRuns = 1000;

  std::optional<NodeId> last_suspect_;
  Time first_;
  int count_ = 0;
  int runs_ = 0;
};

}  // namespace tarn::loops
