// Answers the caller for one launch: with a load report while there is work, and then with its
// outcome.
#pragma once

#include <vector>

#include "placement/estimate.hpp"
#include "worker/outcome.hpp"
#include "worker/timesheet/timesheet.hpp"

namespace tarn::worker {

class Launch;

// It lives on the loop's thread.
class Reporter {
 public:
  explicit Reporter(Launch& launch);

  // The answer comes once this worker is idle or has a forecast, or when the budget has passed.
  void ask(std::optional<Duration> budget, Done<Outcome> done);
  // Whether a plan is new, and so is to be followed.
  bool is_new(const placement::Plan& plan) {
    return std::exchange(wave_, std::max(wave_, plan.wave)) < plan.wave;
  }
  // For whenever the worker may have become idle.
  void review();
  Timesheet& timesheet() const { return *timesheet_; }

 private:
  // What had been done when a rate was last worked out.
  struct Checkpoint {
    Index count = 0;
    double ns = 0;
    double cpu_ns = 0;
    double bytes = 0;
  };

  void answer_after(Duration delay);
  Task unless_answered(Task task);
  void answer();
  bool awaits_sweep() const;
  placement::WorkerLoad load(bool is_busy);
  double cpu_ns() const;
  void measure();
  void time_iterations();
  void time_records();

  Launch& launch_;
  const std::shared_ptr<Timesheet> timesheet_;
  std::vector<Done<Outcome>> askers_;
  Time asked_at_;
  std::uint64_t answers_ = 0;
  std::uint32_t wave_ = 0;
  const std::uint64_t spills_before_;
  const Checkpoint start_;
  Checkpoint iterations_ = start_;
  Checkpoint records_;
  placement::TimedWork last_started_;  // The iterations that were timed last.
  placement::Estimate iteration_time_;
  placement::Estimate iteration_cpu_time_;
  float iteration_bytes_ = 0;
};

}  // namespace tarn::worker
