// Looks at a worker's threads fifty times a second while it has work, so that timing them costs
// bodies nothing, and launches no system call. A node has dozens of workers that are held back or
// between loops, so those hardly look at all.
#pragma once

#include <sys/types.h>

#include <memory>
#include <mutex>
#include <vector>

#include "base/os/file.hpp"
#include "base/scheduler.hpp"
#include "history/use.hpp"
#include "worker/idle_poll.hpp"

namespace tarn::worker {

class Timesheet;

// What happened between two looks, in seconds. Samples add up.
struct Sample {
  double seconds = 0;
  double stopped = 0;
  // Summed over the threads that run bodies. These two are the kernel's counts.
  double computing = 0;
  double queued = 0;
  std::array<double, history::kUses> seen{};  // Each thread is taken to have done what it does now.
  // The kernel's counts for the rest of the machine, which are read less often.
  double machine_seconds = 0;
  double helpers = 0;
  double node = 0;
  double others = 0;
  double stolen = 0;

  void add(const Sample& more);
};

// It lives on the loop's thread.
class Sampler {
 public:
  Sampler(Scheduler& loop, const IdlePoll& idle_poll) : loop_(loop), idle_poll_(idle_poll) {}

  // From a thread that runs bodies, and never ends.
  void enrol_thread();
  // The sheet is given every sample for as long as it lives.
  void watch(const std::shared_ptr<Timesheet>& sheet);
  // For when work comes or ends. It takes a sample only if one is overdue.
  void catch_up();
  // The length of a stop of this process that has just ended, or 0.
  double recent_stop() const;

 private:
  struct Thread {
    pid_t id = 0;
    clockid_t clock{};
    const std::atomic<history::Use>* use = nullptr;
    std::optional<os::Descriptor> counts;
    double cpu = 0;
    double queued = 0;
  };
  // The kernel's running totals.
  struct Totals {
    Time at{};
    double threads = 0;
    double worker = 0;
    double process = 0;  // With the idle polling.
    double node = 0;
    double busy = 0;
    double stolen = 0;
  };

  void look();
  void look_after(Duration delay);
  double look_at_threads(Sample& sample);
  void look_at_machine(Sample& sample, double threads_cpu);

  Scheduler& loop_;
  const IdlePoll& idle_poll_;
  std::mutex mutex_;
  std::vector<Thread> threads_;  // Under the mutex.
  std::vector<std::weak_ptr<Timesheet>> sheets_;
  std::optional<os::Descriptor> machine_counts_;
  Totals totals_;
  std::optional<Time> looked_at_;  // Unless it is asleep.
  double process_cpu_ = 0;
  Time due_at_{};
  Time busy_at_{};
  Time stop_ended_{};
  double stop_ = 0;
  std::uint64_t timers_ = 0;  // Only the latest counts.
  bool is_drowsy_ = true;     // The next look is far off, if there is one.
};

}  // namespace tarn::worker
