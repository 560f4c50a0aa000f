// Space that a node sets aside, so that it can still log when something else has filled its disk.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>

#include "base/os/file.hpp"

namespace tarn::storage {

// An empty file that takes up room. Any thread may use it. Where the file system can't allocate
// ahead, or is already too full, there is no reserve.
class Reserve {
 public:
  static constexpr const char* kName = "disk.reserve";

  // `folder` is an open descriptor.
  explicit Reserve(int folder);

  // Gives the file system about enough for a write of this size. False if none is left.
  bool release(std::uint64_t bytes);
  // Takes back what was released, if there is now plenty.
  void refill();
  // From the next refill() on, it is this much larger than its least size. It doesn't block.
  void widen(std::uint64_t bytes);
  std::uint64_t bytes();

  // A user's quota does not show in the free space that the file system gives. So a write that
  // finds no room where plenty is shown counts as a used-up quota, until there is room for more
  // than the reserve.
  void note_failure(int error_number);
  bool is_over_quota();

 private:
  std::uint64_t shown_free_bytes() const;
  // Allocates the file up to this size, or leaves it as it was.
  bool can_hold(std::uint64_t size);

  const os::Descriptor file_;
  std::mutex mutex_;
  std::uint64_t size_ = 0;
  std::atomic<std::uint64_t> wanted_;
  std::atomic<bool> is_over_quota_ = false;
  std::chrono::steady_clock::time_point next_probe_;
};

}  // namespace tarn::storage
