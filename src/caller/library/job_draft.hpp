// An operation as it is sent to workers, with the program's state that it needs, and the revisions
// that recovery::Machine may ask for.
//
// Workers are first trusted to have made the program's large constant tables themselves, and bodies
// to need no system library's state.
#pragma once

#include "caller/loops/chain.hpp"
#include "process_state/capture.hpp"
#include "process_state/globals/pending.hpp"

namespace tarn::library {

// The program's state at a deferred loop's call.
struct EarlierState {
  ambient::Settings settings;
  Buffer statics;
  std::vector<globals::Range> free_places;  // As in globals/stand_for.hpp.
  bool is_present = false;                  // The program has not moved on since.

  static EarlierState capture();
};

class JobDraft {
 public:
  // Captures the program's state, unless it is given an `earlier` one. What the loop's earlier
  // operations have left in `statics` and `thread` goes on top, and both outlive this.
  JobDraft(loops::Program& program, loops::Operation operation,
           std::optional<globals::PendingWrites>& statics,
           const std::optional<ambient::ThreadState>& thread, std::optional<EarlierState> earlier);

  const loops::Operation& operation() const { return operation_; }
  // False if no revision would help, and then it may give the outcome another status.
  bool revise(recovery::Next next, worker::Outcome& outcome);
  // Adds what the failed iteration printed, if the last try left that one out.
  void restore_output(worker::Outcome& outcome) const;
  // Whether a stencil has failed only because a tile overran.
  bool has_stalled_tile() const { return has_stalled_tile_; }

 private:
  bool send();
  bool revise_earlier(recovery::Next next, worker::Outcome& outcome);
  bool send_more_memory(worker::Outcome& outcome);
  bool allow_overrun(Index iteration);

  loops::Program& program_;
  loops::Operation operation_;
  std::optional<globals::PendingWrites>& statics_;
  const std::optional<ambient::ThreadState>& thread_;
  std::optional<EarlierState> earlier_;
  process_state::Variables variables_;  // Empty if there is that.
  diagnostics::Output printed_;         // By the try that found the job's known failure.
  bool has_stalled_tile_ = false;
};

}  // namespace tarn::library
