// Time, randomness and threads, as seen by code that must also run in the simulator.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

namespace tarn {

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using Task = std::function<void()>;

// One event loop. Only post() and now() may be called from other threads.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  // Clocks decide when to retry and what to collect. No promise may rest on either.
  virtual Time now() const = 0;
  virtual std::uint32_t unix_seconds() const = 0;

  virtual std::uint64_t random() = 0;

  // Runs `task` on the loop, after the events that are ready now.
  virtual void post(Task task) = 0;
  virtual void after(Duration delay, Task task) = 0;

  // Runs `work`, which may block or take long, off the loop; and then `then` on the loop.
  virtual void offload(Task work, Task then) = 0;
};

}  // namespace tarn
