// What a program tells the nodes of its work, so that they can share themselves out.
#pragma once

#include <mutex>

#include "base/status.hpp"
#include "node/worker_protocol.hpp"

namespace tarn::loops {

// The class that TARN_CLASS asks for, or nothing if it is empty.
Result<std::optional<ProgramClass>> parse_class(std::string_view text);
// The class of a program whose user may take any up to `granted`.
Result<ProgramClass> choose_class(std::optional<ProgramClass> asked, ProgramClass granted,
                                  const std::string& user);

// Any thread may call it.
class DemandMeter {
 public:
  DemandMeter(const Scheduler& clock, ProgramClass program_class)
      : clock_(clock), demand_{program_class} {}

  // A workspace begins or ends.
  void open();
  void close();
  // A thread begins or ends a wait for workers. `stake` is what a replay would have to repeat.
  void begin_work(Duration stake);
  void end_work();
  void note_lost_worker();

  // As it is now. It is kIdle only if no workspace is open.
  node::Demand demand();
  // A node's answer to that. Gives a line to print, if the program has waited for a while.
  std::string hear(const node::Standing& standing);

 private:
  Time settle();

  const Scheduler& clock_;
  std::mutex mutex_;
  node::Demand demand_;
  int workspaces_ = 0;
  int working_ = 0;
  Duration debt_{};  // Grows while it works, and shrinks slowly while it doesn't.
  Duration stake_{};
  Time settled_at_ = clock_.now();
  Time worked_at_{};
  Time began_at_{};  // The latest wait.
  Time turn_began_at_{};
  Time hindered_at_{};
  Time hindered_since_{};
  Time quiet_until_{};
  std::optional<Time> closed_at_;
  std::optional<Time> lost_worker_at_;
};

}  // namespace tarn::loops
