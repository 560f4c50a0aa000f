// Space that a node sets aside, so that it can still log when something else has filled its disk.
#pragma once

#include <atomic>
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

 private:
  const os::Descriptor file_;
  std::mutex mutex_;
  std::uint64_t size_ = 0;
  std::atomic<std::uint64_t> wanted_;
};

}  // namespace tarn::storage
