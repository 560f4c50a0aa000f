// Makes the loops of a convoy begin each sweep together, so that they share its pass over the disk.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "base/scheduler.hpp"

namespace tarn::loops {

// Each member has a thread.
class SweepGate {
 public:
  explicit SweepGate(std::size_t members) : wanted_(members) {}

  // True once every member has come for that sweep or has ended, or one has failed.
  bool await_others(std::size_t member, std::uint32_t sweep, Duration patience) {
    std::unique_lock lock(mutex_);
    wanted_[member] = sweep;
    changed_.notify_all();
    return changed_.wait_for(lock, patience,
                             [&] { return std::ranges::min(wanted_) >= sweep || has_failed_; });
  }

  void leave(std::size_t member, bool has_failed) {
    const std::lock_guard lock(mutex_);
    wanted_[member] = UINT32_MAX;
    has_failed_ |= has_failed;
    changed_.notify_all();
  }

  bool has_failed() {
    const std::lock_guard lock(mutex_);
    return has_failed_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::uint32_t> wanted_;  // By member.
  bool has_failed_ = false;
};

}  // namespace tarn::loops
