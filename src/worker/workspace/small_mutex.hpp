// A mutex of four bytes, where std::mutex has forty, for what there is one of for each block.
#pragma once

#include <atomic>
#include <cstdint>

namespace tarn::workspace {

class SmallMutex {
 public:
  bool try_lock() {
    std::uint32_t expected = kFree;
    return state_.compare_exchange_strong(expected, kLocked);
  }
  void lock() {
    if (try_lock()) return;
    while (state_.exchange(kAwaited) != kFree) state_.wait(kAwaited);
  }
  void unlock() {
    if (state_.exchange(kFree) == kAwaited) state_.notify_one();
  }

 private:
  static constexpr std::uint32_t kFree = 0;
  static constexpr std::uint32_t kLocked = 1;
  static constexpr std::uint32_t kAwaited = 2;  // Locked, and a thread may be asleep on it.

  std::atomic<std::uint32_t> state_ = kFree;
};

}  // namespace tarn::workspace
