// True time in a simulated world, and everything that is due to happen.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/scheduler.hpp"

namespace tarn::sim {

class Timeline {
 public:
  // Whatever can be paused or crashed. Its events wait while it is paused.
  struct Owner {
    bool paused = false;
    std::vector<Task> overdue;
  };

  Duration now() const { return now_; }
  std::uint64_t events_run() const { return events_run_; }

  // Events that are due together run in the order in which they were added.
  void add(Duration delay, Task task, Owner* owner = nullptr);

  // Runs the next event if it is due by `limit`. Otherwise moves time to `limit`, and gives false.
  bool step(Duration limit);

  void resume(Owner& owner);
  // Brings the owner's events forward, as when its clock jumps.
  void hasten(const Owner& owner, Duration by);
  void drop(Owner& owner);
  void drop_all();

 private:
  struct Event {
    Duration due;
    std::uint64_t order;
    Owner* owner;
    std::uint32_t slot;  // In tasks_, which keeps the heap's entries cheap to move.

    bool operator<(const Event& other) const {
      return due != other.due ? due > other.due : order > other.order;
    }
  };

  Task take(std::uint32_t slot);

  Duration now_{};
  std::uint64_t next_order_ = 0;
  std::uint64_t events_run_ = 0;
  std::vector<Event> heap_;
  std::vector<Task> tasks_;
  std::vector<std::uint32_t> free_slots_;
};

}  // namespace tarn::sim
