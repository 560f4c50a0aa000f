// Keeps one node's bulk transfers from queueing in the device ahead of its log.
//
// A device serves what it is sent more or less in order, so the only way to put the log first is to
// send little else. While the log is in use, bulk transfers go in small slices, and each lets the
// log's present write and sync finish before it starts. Nodes that share a disk each do this, so
// their joint queue shortens although they know nothing of each other.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>

#include "base/status.hpp"

namespace tarn::storage {

// Any thread may call it.
class RightOfWay {
 public:
  // How many bulk bytes may be in the device at once, with the log in use and at rest.
  static constexpr std::size_t kLeastWindow = std::size_t{256} << 10;
  static constexpr std::size_t kMostWindow = std::size_t{2} << 20;

  // An urgent change lasts from its first write until its sync returns, or either fails.
  void begin_urgent();
  void end_urgent();

  // Calls `move(offset, size)` for consecutive slices of `size` bytes, until one fails. If `size`
  // is whole pages, so is each slice.
  Status in_slices(std::size_t size, const std::function<Status(std::size_t, std::size_t)>& move);

 private:
  struct Slice {
    std::size_t size = 0;
    std::uint64_t urgent_ended = 0;
  };

  Slice begin_slice(std::size_t most);
  void end_slice(const Slice& slice);

  std::mutex mutex_;
  std::condition_variable changed_;
  bool urgent_ = false;
  std::uint64_t urgent_ended_ = 0;
  std::size_t window_ = kMostWindow;
  std::size_t in_flight_ = 0;
  // Slices start in turn, so that neither reads nor writes can starve the other.
  std::uint64_t tickets_ = 0;
  std::uint64_t turn_ = 0;
};

}  // namespace tarn::storage
