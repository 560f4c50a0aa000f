// Runs a program's event loop on a thread that is waiting for it, or else on a thread of its own.
//
// To hand an operation to another thread and get its result back costs as much as a round trip. So
// a thread whose operations come back to back runs the loop itself, and the driver's own thread
// takes over once the loop has been left alone for a moment. To wake a thread costs more than the
// loop spends on its operation, so when many operations end together, other threads do the waking.
#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/status.hpp"
#include "net/event_loop.hpp"

namespace tarn::loops {

class Driver {
 public:
  // `loop` outlives the driver. No thread may be in await() when the driver is destroyed.
  explicit Driver(net::EventLoop& loop);
  Driver(const Driver&) = delete;
  Driver& operator=(const Driver&) = delete;
  ~Driver();

  // Runs `start(done)` on the loop, and returns what it passes, once, to `done`. Any thread may
  // call it. One that is running the loop, such as from a signal handler that exits, gets kBusy.
  template <class T = Nothing, class Start>
  Result<T> await(Start start) {
    std::optional<Result<T>> result;
    const Status status = wait_for([&](Waiter* waiter) {
      start(Done<T>([&result, waiter](Result<T> value) {
        result = std::move(value);
        end(*waiter);
      }));
    });
    return status.ok() ? std::move(*result) : status;
  }

  // Whether any thread is in await().
  bool is_awaited() {
    const std::lock_guard lock(mutex_);
    return waiters_ > 0;
  }

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Waiter;

  Status wait_for(absl::FunctionRef<void(Waiter*)> start);
  static void end(Waiter& waiter);
  void wake_ended();
  void run_until(Lock& lock, const bool& ended) noexcept;
  void stand_by();

  net::EventLoop& loop_;
  std::vector<Waiter*> ended_;  // And not yet told. Only the loop uses it.

  std::mutex mutex_;
  std::condition_variable left_alone_;
  std::thread::id runner_;  // The thread that is running the loop, if any.
  Time last_end_{};
  std::size_t waiters_ = 0;
  bool parked_ = false;      // The own thread waits to be told that the runner has left.
  bool giving_way_ = false;  // The own thread is to stop running the loop.
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace tarn::loops
