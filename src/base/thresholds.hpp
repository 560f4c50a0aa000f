// The sizes and times at which Tarn changes how it does something.
//
// No answer may depend on any of them. Real programs cross most only when they are large or long,
// so tests draw tiny values, and small programs then cross them all. thresholds.cpp has the values.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/status.hpp"

namespace tarn {

enum class Threshold : std::uint8_t {
  kArraysInSnapshotPart,
  kSlotsInMask,  // Of so many arrays that are opened in a row, no two share a bit.
  kNsBeforeSeal,
  kNsBeforeCheckpoint,
  kLaunchesBeforePlan,
  kFewestPlannedIterations,
  kIterationsInPlannedPiece,
  kHaloBytes,  // For one worker's planned pieces.
  kFewestShippedIterations,
  kIterationsBetweenProbes,
  kWordsInTapeEntry,
  kReadsInBatch,
  kLoggedWrites,
  kWritesSetAside,
  kBoxesInRound,  // That the caller fetches.
  kCount,
};

namespace detail {
using Thresholds = std::array<std::atomic<std::int64_t>, static_cast<int>(Threshold::kCount)>;
extern constinit Thresholds thresholds;
}  // namespace detail

// Any thread may call it.
inline std::int64_t threshold(Threshold which) {
  return detail::thresholds[static_cast<int>(which)].load(std::memory_order_relaxed);
}

// Sets all of this process's thresholds, before it uses any. A seed gives the same ones in every
// process, and 0 gives the usual ones.
void draw_thresholds(std::uint64_t seed);
// The same with the seed in TARN_THRESHOLDS, which it returns. That is only for tests.
Result<std::uint64_t> draw_thresholds_as_asked();

// For a test that needs one value.
class ScopedThreshold {
 public:
  ScopedThreshold(Threshold which, std::int64_t value)
      : entry_(detail::thresholds[static_cast<int>(which)]), before_(entry_.exchange(value)) {}
  ScopedThreshold(const ScopedThreshold&) = delete;
  ~ScopedThreshold() { entry_ = before_; }

 private:
  std::atomic<std::int64_t>& entry_;
  const std::int64_t before_;
};

}  // namespace tarn
