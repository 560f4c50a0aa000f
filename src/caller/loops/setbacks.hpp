// What has gone wrong with the tries at one operation or save, and whether to make another.
#pragma once

#include <set>

#include "caller/loops/fault_run.hpp"
#include "caller/loops/program.hpp"

namespace tarn::loops {

inline constexpr std::string_view kMustBeSerial = "its body would have to run serially";

// Each `after_` member prepares for another try, or gives the reason not to make one.
class Setbacks {
 public:
  explicit Setbacks(Program& program) : program_(program) {}

  void begin_try();
  void end_try(const worker::Outcome& outcome);

  // The try lost a node, a worker, its snapshot or its place in a queue.
  Status after_fault(const worker::Outcome& outcome, const store::Snapshot& snapshot);
  Status after_no_space(const Status& status);
  Status after_bad_disk(const worker::Outcome& outcome);
  // Pauses before another try under the same locks, unless those have gone on for too long.
  bool pause_after_conflict();

  // Whether this node has gone unanswered before.
  bool is_suspect_again(std::optional<NodeId> suspect);
  // Workers have been lost to a body, which may be another thread's. A try that has them to itself
  // can't be stopped by that again, and is alone to blame if they fail.
  bool needs_workers_alone() const { return needs_workers_alone_; }

 private:
  Time now() const { return program_.connection->loop().now(); }
  bool came_from_outside(const worker::Outcome& outcome);
  Status check_way_forward(const store::Snapshot& snapshot, std::optional<NodeId> suspect);

  Program& program_;
  Time began_ = now();                         // The last try,
  ProgramId workers_ = program_.workers.id();  // and its workers.
  FaultRun unexplained_;
  int faults_ = 0;
  std::optional<Time> unchecked_since_;  // The first fault since a way forward was last seen.
  int failed_workers_ = 0;
  bool needs_workers_alone_ = false;
  std::set<NodeId> bereaved_;
  std::set<NodeId> suspects_;
  std::set<NodeId> passed_over_;
  std::set<NodeId> bad_disks_;  // Since the last fault.
  bool waited_for_space_ = false;
  std::optional<Time> first_conflict_;
};

}  // namespace tarn::loops
