// One thread's part of a launch: it decides what that thread does next. It and all its parts belong
// to that thread, and other threads reach them only through later().
#pragma once

#include "process_state/ambient/ambient.hpp"
#include "worker/execute/body_fibers.hpp"
#include "worker/execute/call_meter.hpp"
#include "worker/execute/calls.hpp"
#include "worker/execute/dense_rows.hpp"
#include "worker/execute/executor.hpp"
#include "worker/execute/iteration_writes.hpp"
#include "worker/execute/lanes.hpp"
#include "worker/execute/ordered_values.hpp"
#include "worker/execute/parts.hpp"
#include "worker/execute/planned_runner.hpp"
#include "worker/execute/queue_scan.hpp"
#include "worker/execute/reads.hpp"
#include "worker/execute/record_runner.hpp"
#include "worker/execute/rehearsal.hpp"
#include "worker/execute/replies.hpp"
#include "worker/execute/resender.hpp"
#include "worker/execute/scout.hpp"
#include "worker/execute/sealer.hpp"
#include "worker/execute/served_calls.hpp"
#include "worker/execute/staged_runner.hpp"
#include "worker/execute/window_calls.hpp"
#include "worker/partials.hpp"

namespace tarn::worker {

class ThreadScheduler {
 public:
  // The first thread is the one that makes a single call.
  ThreadScheduler(Executor& executor, std::shared_ptr<Launch> launch, bool first);
  ThreadScheduler(const ThreadScheduler&) = delete;

  // The one whose turn it is on this thread.
  static ThreadScheduler& current() { return *running; }
  static void set_current(ThreadScheduler& thread) { running = &thread; }

  // Does a little of what can be done now, and returns whether there was any. If it must wait
  // for other loops, it starts no iterations.
  bool advance(bool must_wait);
  Duration& leeway_had() { return leeway_had_; }
  bool has_loop_to_run() const {
    return launch_->pieces() != nullptr && rested_at_ != launch_->work_mark();
  }
  // A function that any thread may call in order to run `task` here.
  Task later(std::function<void(ThreadScheduler&)> task) {
    return [executor = &executor_, launch = launch_, task = std::move(task)] {
      executor->post(launch, task);
    };
  }

  Executor& executor() const { return executor_; }
  Launch& launch() const { return *launch_; }
  Outcome& outcome() { return outcome_; }  // Since it last had nothing to do.
  Moved& moved(const View& view) { return outcome_.traffic.arrays[view.array->spec.name]; }
  // Adds the blocks that it has read, and has not reported yet.
  void report_reads(Outcome& outcome);
  // How many iterations can share the wait for a reply.
  std::size_t concurrency() const;

  ambient::Ambient& ambient() { return ambient_; }
  placement::Model& model() { return model_; }
  Partials& partials() { return partials_; }
  Cursor& cursor() { return cursor_; }
  BodyFibers& fibers() { return fibers_; }
  DenseRows& dense_rows() { return dense_rows_; }
  Replies& replies() { return replies_; }
  Reads& reads() { return reads_; }
  Parts& parts() { return parts_; }
  Calls& calls() { return calls_; }
  CallMeter& meter() { return meter_; }
  ServedCalls& served_calls() { return served_calls_; }
  WindowCalls& windows() { return windows_; }
  Lanes& lanes() { return lanes_; }
  RecordOutbox& record_outbox() { return record_outbox_; }
  IterationWrites& writes() { return writes_; }
  RecordRunner& records() { return records_; }
  StagedRunner& staged() { return staged_; }
  PlannedRunner& planned() { return planned_; }
  OrderedValues& ordered_values() { return ordered_values_; }
  Scout& scout() { return scout_; }
  Sealer& sealer() { return sealer_; }
  Rehearsal& rehearsal() { return rehearsal_; }

 private:
  bool waits_for_row() const;
  bool has_room_to_wait();
  bool start_work();
  bool start_rows();
  bool start_tile();
  bool fold_ended();
  void make_way();
  bool rest_if_done(std::uint64_t mark);

  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local ThreadScheduler* running =
      nullptr;

  Executor& executor_;
  const std::shared_ptr<Launch> launch_;
  Outcome outcome_;
  std::uint64_t seen_mark_ = 0;
  std::optional<std::uint64_t> rested_at_;
  Duration leeway_had_{};

  ambient::Ambient ambient_{launch_->message().job.ambient, launch_->is_serial(),
                            launch_->read_log().files()};
  placement::Model model_;
  Partials partials_{launch_->kernel(), launch_->state()};
  Cursor cursor_{*launch_};
  BodyFibers fibers_{*this};
  DenseRows dense_rows_{*launch_};
  Replies replies_{*this};
  Reads reads_{*this};
  Parts parts_{*this};
  Calls calls_{*this};
  CallMeter meter_{*this};
  WindowCalls windows_{*this};
  Lanes lanes_{*this};
  RecordOutbox record_outbox_{*launch_, outcome_};
  IterationWrites writes_{*this};
  RecordRunner records_{*this};
  StagedRunner staged_{*this};
  PlannedRunner planned_{*this};
  OrderedValues ordered_values_{*this};
  Scout scout_{*this};
  QueueScan queue_scan_{*this};
  ServedCalls served_calls_{*this};
  Rehearsal rehearsal_{*this};
  Resender resender_{*this};
  Sealer sealer_{*this};
};

}  // namespace tarn::worker
