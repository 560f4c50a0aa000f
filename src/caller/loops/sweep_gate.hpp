// Makes the loops of a convoy begin each sweep together, so that they share its pass over the disk.
#pragma once

#include <condition_variable>
#include <mutex>

namespace tarn::loops {

// Each member has a thread.
class SweepGate {
 public:
  explicit SweepGate(std::size_t members) : running_(members) {}

  // Returns once every member waits here or has ended, or one has failed.
  void await_others() {
    std::unique_lock lock(mutex_);
    const std::uint64_t sweep = sweeps_;
    ++waiting_;
    open_if_all_wait();
    changed_.wait(lock, [&] { return sweeps_ != sweep || has_failed_; });
  }

  void leave(bool has_failed) {
    const std::lock_guard lock(mutex_);
    --running_;
    has_failed_ |= has_failed;
    open_if_all_wait();
  }

  bool has_failed() {
    const std::lock_guard lock(mutex_);
    return has_failed_;
  }

 private:
  void open_if_all_wait() {
    if (waiting_ >= running_) {
      waiting_ = 0;
      ++sweeps_;
    }
    changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::size_t running_;
  std::size_t waiting_ = 0;
  std::uint64_t sweeps_ = 0;
  bool has_failed_ = false;
};

}  // namespace tarn::loops
