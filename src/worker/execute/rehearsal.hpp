// Finds the values of function-local statics, so that the loop which first reaches them can still
// run in parallel.
//
// A rehearsal runs the loop serially until an iteration reaches an initialiser. That iteration is
// then *tried* twice: with the initialiser, and with its value in place. If both do the same, the
// loop may start again with the value. If not, the initialiser does more than give a value, and the
// loop runs in the program this once. So it does if the rehearsal gets to its end.
#pragma once

#include <optional>
#include <vector>

#include "base/status.hpp"
#include "tarn/detail/context.hpp"

namespace tarn::worker {

class ThreadScheduler;

class Rehearsal {
 public:
  explicit Rehearsal(ThreadScheduler& thread) : thread_(thread) {}

  // From a fiber, before and after an initialiser. Outside a trial, the first ends the launch. Its
  // outcome is then kNeedsSerial, or kInitialises with either the values and all that has been
  // read, or a message that says why the loop must run in the program.
  void enter(const void* guard);
  void leave(const void* guard);

  bool is_on_trial() const { return trials_ > 0; }
  bool is_on_first_trial() const { return trials_ == 1; }
  // A trial has failed, and only the loop's own run can tell whether that is the body's fault.
  void note_failure();

 private:
  using Effects = std::vector<detail::Bits>;

  Status try_twice(const void* guard);
  std::optional<Effects> try_once();
  void run(Effects& effects);
  bool has_callers_state() const;

  ThreadScheduler& thread_;
  std::vector<detail::Target> no_targets_;
  detail::Point4 index_{};
  int trials_ = 0;
  std::size_t entries_ = 0;
  std::vector<const void*> guards_;  // Of the initialisers that have ended.
};

}  // namespace tarn::worker
