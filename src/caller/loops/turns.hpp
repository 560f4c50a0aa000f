// A worker has one set of globals, one locale, one time zone and so on. So a program's launches
// that need different ones take turns.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "worker/job.hpp"

namespace tarn::loops {

// Turns are given in the order of asking. Any thread may call it.
class Turns {
 public:
  // It lasts until this is dropped.
  using Lease = std::shared_ptr<void>;

  // Shared with those that need the same state, unless it is wanted `alone`. A thread that has a
  // turn alone needs no other.
  Lease wait(const worker::Job& job, bool alone);

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t asked_ = 0;
  std::uint64_t given_ = 0;
  Buffer globals_;
  ambient::ProcessState process_;
  std::size_t users_ = 0;
  std::thread::id lone_user_;
};

}  // namespace tarn::loops
