// Holds a worker's loops and saves back for the part of the time that its node gives to others.
//
// Time is cut into slots by the clock on the wall, and a program's ID says which are its own. So
// all its workers go and stop together without a word, and don't spend their slots waiting for each
// other. Clocks that differ cost only time, as a worker that is held still serves the others.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/scheduler.hpp"

namespace tarn::worker {

// A slot that is open at some pace is so at all higher ones, and open slots are evenly spread.
bool is_open_slot(ProgramId program, std::uint64_t slot, double pace);

// Lets one thread finish small loops while its worker is held. On a crowded node they take long
// enough to make their program's load look heavy, and to wait for a slot each would keep it so.
class Leeway {
 public:
  // In processor time. It must do for a new worker's first loop, which meets many page faults.
  static constexpr Duration kOfLoop = std::chrono::milliseconds(20);

  // Whether a loop may go on that has had this much of it so far.
  bool allows(Duration had, Time now);
  void spend(Duration time);
  // If a small loop has been refused since the last call, how long it is until that may go on.
  std::optional<Duration> take_wait();

 private:
  Duration left_{};
  Time refilled_at_{};
  bool is_awaited_ = false;
};

// It lives on the loop's thread.
class Pace {
 public:
  Pace(Scheduler& loop, ProgramId program, std::function<void(bool is_held)> on_change)
      : loop_(loop), program_(program), on_change_(std::move(on_change)) {}

  // From 0 to 1.
  void set(double pace);
  // Any thread may ask.
  bool is_held() const { return is_held_.load(std::memory_order_relaxed); }
  // Calls `task` once, when it is next let go.
  void on_next_release(Task task) { waiting_.push_back(std::move(task)); }
  // A timer for looking at work, which has no news while it is held. If it is held when `delay` is
  // over, `task` is put off until its release, but for no longer than `age`, or two seconds.
  void after(Duration delay, Duration age, Task task);

 private:
  void review();

  Scheduler& loop_;
  const ProgramId program_;
  const std::function<void(bool)> on_change_;
  double pace_ = 1;
  std::uint64_t timers_ = 0;  // Only the latest counts.
  std::atomic<bool> is_held_ = false;
  std::vector<Task> waiting_;
};

}  // namespace tarn::worker
