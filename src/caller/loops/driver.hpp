// Runs a program's event loop on a thread that is waiting for it, or else on a thread of its own.
//
// To hand an operation to another thread and get its result back costs as much as a round trip. So
// a thread whose operations come back to back runs the loop itself, and the driver's own thread
// takes over once the loop has been left alone for a moment.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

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

  // Runs `start(done)` on the loop, and returns what it passes to `done`. Any thread may call it.
  // One that is running the loop, such as from a signal handler that exits, gets kBusy.
  template <class T = Nothing, class Start>
  Result<T> await(Start start) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    const Status status = wait_for([result, start = std::move(start)](const Task& end) mutable {
      start(Done<T>([result, end](Result<T> value) {
        *result = std::move(value);
        end();
      }));
    });
    return status.ok() ? std::move(**result) : status;
  }

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Waiter;

  Status wait_for(std::function<void(const Task&)> start);
  void end(Waiter& waiter);
  void run_until(Lock& lock, const bool& ended) noexcept;
  void stand_by();

  net::EventLoop& loop_;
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
