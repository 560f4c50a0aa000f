// How long a program waits for a cluster that doesn't serve, and what it says meanwhile.
#pragma once

#include <atomic>

#include "base/program_class.hpp"
#include "base/scheduler.hpp"
#include "base/status.hpp"

namespace tarn::loops {

// The value of TARN_WAIT, which may be empty, for a program that asks for that class.
Result<Duration> parse_wait(std::string_view text, std::optional<ProgramClass> asked);

// To standard error, but not through stdio, whose lock one of the program's threads may hold.
void print_unlocked(const std::string& line);

// Any thread may use it.
class Wait {
 public:
  Wait(const Scheduler& clock, Duration deadline) : clock_(clock), deadline_(deadline) {}

  Duration deadline() const { return deadline_; }

  // Prints the obstacle, unless one has been printed lately.
  void explain(const Status& obstacle);
  // Likewise for what keeps making work start again, and for other news.
  void explain_retry(const Status& fault);
  void tell(const std::string& news);

  void note_run_out() { ran_out_at_ = clock_.now(); }
  bool has_run_out_since(Time time) const { return ran_out_at_.load() >= time; }

 private:
  const Scheduler& clock_;
  const Duration deadline_;
  std::atomic<Time> quiet_until_{Time::min()};
  std::atomic<Time> ran_out_at_{Time::min()};
};

}  // namespace tarn::loops
