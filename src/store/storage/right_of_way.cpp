#include "store/storage/right_of_way.hpp"

#include <algorithm>

namespace tarn::storage {
namespace {

// A log that is stuck must not stop reads.
constexpr auto kLongestWait = std::chrono::milliseconds(50);

}  // namespace

void RightOfWay::begin_urgent() {
  const std::lock_guard lock(mutex_);
  urgent_ = true;
  window_ = kLeastWindow;
}

void RightOfWay::end_urgent() {
  {
    const std::lock_guard lock(mutex_);
    urgent_ = false;
    ++urgent_ended_;
  }
  changed_.notify_all();
}

Status RightOfWay::in_slices(std::size_t size,
                             const std::function<Status(std::size_t, std::size_t)>& move) {
  for (std::size_t done = 0; done < size;) {
    const Slice slice = begin_slice(size - done);
    Status status = move(done, slice.size);
    end_slice(slice);
    if (!status.ok()) return status;
    done += slice.size;
  }
  return {};
}

RightOfWay::Slice RightOfWay::begin_slice(std::size_t most) {
  std::unique_lock lock(mutex_);
  const std::uint64_t ticket = tickets_++;
  changed_.wait(lock,
                [&] { return turn_ == ticket && in_flight_ + std::min(most, window_) <= window_; });
  // Only for one change, or a log that is never at rest would stop all else.
  changed_.wait_for(lock, kLongestWait,
                    [this, ended = urgent_ended_] { return !urgent_ || urgent_ended_ != ended; });
  const Slice slice{std::min(most, window_), urgent_ended_};
  in_flight_ += slice.size;
  if (++turn_ != tickets_) changed_.notify_all();
  return slice;
}

void RightOfWay::end_slice(const Slice& slice) {
  {
    const std::lock_guard lock(mutex_);
    in_flight_ -= slice.size;
    if (!urgent_ && urgent_ended_ == slice.urgent_ended)
      window_ = std::min(window_ + slice.size, kMostWindow);
  }
  changed_.notify_all();
}

}  // namespace tarn::storage
