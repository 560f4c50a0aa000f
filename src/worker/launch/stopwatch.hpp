// Adds up the time that any number of threads spend on one thing.
#pragma once

#include <chrono>
#include <mutex>

namespace tarn::worker {

class Stopwatch {
 public:
  class Running {
   public:
    explicit Running(Stopwatch& watch) : watch_(watch) { watch_.change(1); }
    Running(const Running&) = delete;
    ~Running() { watch_.change(-1); }

   private:
    Stopwatch& watch_;
  };

  // With that of the threads which are still at it.
  double ns() { return change(0); }

 private:
  double change(int threads) {
    const std::lock_guard lock(mutex_);
    const auto now = std::chrono::steady_clock::now();
    ns_ += threads_ * std::chrono::duration<double, std::nano>(now - changed_).count();
    changed_ = now;
    threads_ += threads;
    return ns_;
  }

  std::mutex mutex_;
  std::chrono::steady_clock::time_point changed_;
  int threads_ = 0;
  double ns_ = 0;
};

}  // namespace tarn::worker
