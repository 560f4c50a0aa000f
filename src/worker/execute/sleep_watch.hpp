// Ends a body that waits for a thread which its worker doesn't have, such as one of main's pool.
//
// Such a body has written to what it waits on, so its launch is serial.
#pragma once

#include <pthread.h>
#include <sys/types.h>

#include <memory>

#include "worker/globals/allocate.hpp"

namespace tarn::worker {

class Launch;

// It must be made on the thread that it watches, and last as long as the process.
class SleepWatch {
 public:
  SleepWatch();

  // On the loop's thread. It goes on until the launch has nothing left to do.
  void watch(const std::weak_ptr<Launch>& launch, std::int64_t last_cpu_ns = -1) const;

 private:
  bool sleeps_in_body() const;
  std::int64_t cpu_ns() const;

  const pthread_t thread_ = pthread_self();
  const pid_t id_;
  const globals::heap::Tally& tally_ = globals::heap::tally;
};

}  // namespace tarn::worker
