// One try of a loop, which may take several operations.
//
// What bodies do on workers to static variables and to their thread's state is seen by its later
// operations. The program gets that, and what they print, only at the end. So a try can be
// dropped and made again, until a body has run in the program itself.
#pragma once

#include <string>

#include "caller/library/deferral.hpp"
#include "caller/library/own_locks.hpp"
#include "caller/loops/open_step.hpp"
#include "process_state/globals/pending.hpp"

namespace tarn::library {

// Goes on from an operation's outcome, in the same step.
using Sequel = std::function<Status(loops::OpenStep&, const worker::Outcome&)>;

struct Task {
  loops::Operation operation;
  Sequel sequel;
  // For an operation that can't be serial: makes one that can, and has the same effect. That is
  // rehearsed if the body reaches a static's initialiser, and may end up taking its place.
  std::function<loops::Operation()> serial_form;
  bool* has_run_serially = nullptr;  // Is set if either does.
};

class LoopTry {
 public:
  LoopTry(const std::string& what, loops::Program& program, loops::OpenStep& step)
      : what_(what), program_(program), step_(step) {}
  LoopTry(const LoopTry&) = delete;
  ~LoopTry();

  // After a fault it has written nothing. That is kInitialises if it needed a serial form, and
  // kRunsInCaller if it may not.
  Status run(Task task);
  // How often a body has reached an initialiser and been rehearsed.
  int rehearsals() const { return rehearsals_; }
  // Whether a stencil has failed only because a tile overran.
  bool has_stalled_tile() const { return draft_ && draft_->has_stalled_tile(); }

  // Waits until no other thread's loop may change statics, and keeps it so while this lives.
  void take_turn();
  // An earlier try has shown that no worker should run it serially.
  void stay_in_program() { stays_in_program_ = true; }
  // Before the save. Nothing can fail in hand_over() then. This and run()
  // give kStaticsChanged if they have failed only because of another thread, and another try may be
  // made.
  Status prepare();

  // The sum of its operations' outcomes.
  worker::Outcome& total() { return total_; }
  // For a try that is not saved: leaves the program's variables as they were. False if another
  // thread has changed one of them since prepare(), and then they stay.
  bool take_back();
  // For the last try, whether or not it was saved.
  void hand_over();

 private:
  Status draft(loops::Operation operation);
  Status draft_rehearsal(const Task& task);
  Status draft_serial(loops::Operation operation, const std::string& why);
  bool revise(const Task& task, recovery::Next next, worker::Outcome& outcome);
  Status add_statics(const Buffer& written);
  Status outdated(Status status) const;
  Status run_here(const Task& task, loops::Operation operation);
  void make_statics();
  Status keep(const loops::Operation& operation, worker::Outcome outcome, const Sequel& sequel);
  bool has_latest_statics();
  bool can_change_statics_unseen() const;
  bool has_earlier_state() const;

  const std::string& what_;
  loops::Program& program_;
  loops::OpenStep& step_;
  const bool may_run_here_ = !step_.step().rerunnable;
  // Its end is not that of its loop, which may yet run again. So it may leave nothing behind.
  const bool is_part_ = step_.step().rerunnable && step_.step().has_parts;
  const Deferral::Entry* const deferred_ = Deferral::running();
  StaticsTurn turn_;
  std::optional<globals::PendingWrites> statics_;
  std::uint64_t captured_at_ = 0;  // How many loops had changed statics by the latest capture.
  std::optional<worker::CodeAddress> serial_kernel_;  // That has changed statics on workers.
  bool stays_in_program_ = false;
  bool is_prepared_ = false;
  bool has_run_here_ = false;
  bool has_changed_thread_ = false;  // Its variables or settings, on workers.
  bool has_run_in_parallel_ = false;
  int rehearsals_ = 0;
  std::optional<int> error_number_;  // The program's errno, which the runtime's calls overwrite.
  worker::Outcome total_;
  std::optional<loops::Operation> form_;  // The latest task's operation, or its rehearsal.
  std::optional<JobDraft> draft_;
};

}  // namespace tarn::library
