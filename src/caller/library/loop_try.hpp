// One try of a loop, which may take several operations.
//
// What its bodies do to static variables and to their thread's state is seen by its later
// operations. The program sees that, and what they print, only if the try is saved.
#pragma once

#include <mutex>
#include <string>

#include "caller/library/local_undo.hpp"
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
};

class LoopTry {
 public:
  LoopTry(const std::string& what, loops::Program& program, loops::OpenStep& step)
      : what_(what), program_(program), step_(step) {}
  LoopTry(const LoopTry&) = delete;
  ~LoopTry();

  // After a fault it has written nothing. That is kInitialises if it needed a serial form.
  Status run(Task task);
  // How often a body has reached an initialiser and been rehearsed.
  int rehearsals() const { return rehearsals_; }
  // Whether a stencil has failed only because a tile overran.
  bool has_stalled_tile() const { return has_stalled_tile_; }

  // Waits until no other thread's loop may change statics, and keeps it so while this lives.
  void take_turn();
  // Before the save. Nothing can fail in finish() then.
  Status prepare();
  // Whether prepare() or run() has failed only because another thread had changed statics.
  bool is_outdated() const { return is_outdated_; }

  const diagnostics::Output& output() const { return total_.output; }
  // After the save. Gives the sum of its operations' outcomes.
  worker::Outcome finish();
  // Instead, if nobody knows whether it was saved. Gives what does the same to the program's
  // variables if it turns out so, or null if there is nothing to do.
  std::function<Status()> postpone();
  bool has_run_in_parallel() const { return has_run_in_parallel_; }
  int callers_error() const { return callers_error_; }  // errno, as the loop was called.

 private:
  Result<worker::Outcome> launch(loops::Operation& operation);
  // Gives nothing if the loop may start again with more statics in place.
  std::optional<Result<worker::Outcome>> rehearse(loops::Operation serial);
  Status keep(const loops::Operation& operation, worker::Outcome outcome, const Sequel& sequel);
  bool has_latest_statics();

  const std::string& what_;
  loops::Program& program_;
  loops::OpenStep& step_;
  std::unique_lock<std::mutex> turn_;
  const std::shared_ptr<globals::PendingWrites> statics_ =
      std::make_shared<globals::PendingWrites>();
  std::optional<LocalUndo> undo_;  // If bodies run in this process.
  std::uint64_t captured_at_ = 0;  // How many loops had changed statics by the latest capture.
  bool is_outdated_ = false;
  bool has_stalled_tile_ = false;
  bool has_changed_statics_ = false;
  bool has_run_in_parallel_ = false;
  int rehearsals_ = 0;
  int callers_error_ = 0;
  worker::Outcome total_;
};

}  // namespace tarn::library
