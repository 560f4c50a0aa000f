// Keeps a worker's cores from sleeping while its threads wait for other workers.
//
// A core that has slept is slow to wake, and a virtual one may wake beside a busy one and run at
// half speed from then on. So each core has a thread that polls, in time that nothing else wants.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/scheduler.hpp"

namespace tarn::worker {

// Any thread may call it.
class IdlePoll {
 public:
  // It does nothing if the process may use more cores than `threads`, as they are then not its own.
  explicit IdlePoll(unsigned threads);
  ~IdlePoll();

  // None if they are not the worker's own.
  std::size_t own_cores() const { return pollers_.size(); }

  // A thread has run out of work, and more may come soon.
  void begin() {
    if (pollers_.empty()) return;
    last_begun_ = std::chrono::steady_clock::now().time_since_epoch().count();
    last_begun_.notify_all();
  }

  // The process's processor time, without the polling.
  double working_cpu_ns() const;

 private:
  void poll(const std::stop_token& stop, int core, std::size_t cores) const;

  std::atomic<Duration::rep> last_begun_ = 0;
  std::vector<clockid_t> clocks_;
  std::vector<std::jthread> pollers_;
};

}  // namespace tarn::worker
