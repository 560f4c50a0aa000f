// Times the calls that a disk has not finished.
#pragma once

#include <chrono>
#include <list>
#include <mutex>

#include "base/scheduler.hpp"

namespace tarn::storage {

// Any thread may use it.
class Stopwatch {
  using Clock = std::chrono::steady_clock;

 public:
  // Times one call, for as long as it lives.
  class Lap {
   public:
    explicit Lap(Stopwatch& watch) : watch_(watch) {
      const std::lock_guard lock(watch_.mutex_);
      began_ = watch_.running_.insert(watch_.running_.end(), Clock::now());
    }
    Lap(const Lap&) = delete;
    Lap& operator=(const Lap&) = delete;
    ~Lap() {
      const std::lock_guard lock(watch_.mutex_);
      watch_.running_.erase(began_);
    }

   private:
    Stopwatch& watch_;
    std::list<Clock::time_point>::iterator began_;
  };

  Duration longest() const {
    const std::lock_guard lock(mutex_);
    return running_.empty() ? Duration{} : Clock::now() - running_.front();
  }

 private:
  mutable std::mutex mutex_;
  std::list<Clock::time_point> running_;  // The oldest is first.
};

}  // namespace tarn::storage
