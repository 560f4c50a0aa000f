// Spaces out the attempts to connect to a peer that keeps failing.
#pragma once

#include <algorithm>

#include "base/scheduler.hpp"
#include "base/status.hpp"

namespace tarn::net {

// Pauses grow slowly, so that a peer that is soon back is hardly kept waiting. They are drawn at
// random, so that those who lost it together don't return together.
class BackOff {
 public:
  // The last failure, until it is time for another attempt.
  Status check(Time now) const { return now < resume_ ? cause_ : Status{}; }

  void note_failure(Status cause, Time now, std::uint64_t random) {
    cause_ = std::move(cause);
    const Duration most = std::clamp(++failures_ - kFreeFailures, 0L, kMostSteps) * kStep;
    resume_ = now + most - Duration(random % (most.count() / 2 + 1));
  }

 private:
  static constexpr long kFreeFailures = 3;
  static constexpr long kMostSteps = 50;
  static constexpr Duration kStep = std::chrono::milliseconds(10);

  long failures_ = 0;
  Time resume_;
  Status cause_;
};

}  // namespace tarn::net
