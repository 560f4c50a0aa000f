// Steps: several loops and element writes, saved as one.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "tarn/array.hpp"
#include "tarn/error.hpp"

namespace tarn {

// Made by exclusive(), named() and `deferred`, and combined with `|`.
struct StepOptions {
  std::vector<detail::Slot> locked;
  CallName name;
  bool is_deferred = false;

  friend StepOptions operator|(StepOptions options, const StepOptions& more) {
    for (const detail::Slot slot : more.locked) options.locked.push_back(slot);
    if (!more.name.empty()) options.name = more.name;
    options.is_deferred |= more.is_deferred;
    return options;
  }
};

// Locks these arrays against other writers before the step begins, so that it never throws
// Conflict. Arrays that nobody else writes needn't be listed. If the step relies on an unlisted one
// that another program does write, it throws a plain Error that names the array.
template <class... Arrays>
StepOptions exclusive(const Arrays&... arrays) {
  return {{arrays.slot()...}, {}};
}

// A step of this name is saved at most once, by any of your programs, so a program that is run
// again skips those that were saved. The name is "JOB/STEP", and lasts until forget_job(JOB). The
// step throws if the job's arrays are all gone, or another array has taken one of their names.
inline StepOptions named(CallName name) { return {{}, std::move(name)}; }

struct Deferred {
  operator StepOptions() const { return {{}, {}, true}; }  // NOLINT(google-explicit-constructor)
};
// The step's loops and writes return at once. The program waits for them only when it needs a
// value, or the closure has returned, and those that don't depend on one another then run together.
// The results have the same bits.
//
// If one fails, the whole step is dropped, and every later wait throws the earliest failure. A body
// that would make its loop serial, as by writing a global, fails.
inline constexpr Deferred deferred;  // NOLINT(readability-identifier-naming)

// Runs `closure` once, here, and saves all that it wrote on this thread, or nothing if it throws.
// Each loop and element operation sees those before it, and nobody else sees any until the step
// returns. A step inside a step may only be deferred, and is saved with the outer one unless it
// throws.
//
// Throws Conflict if another program changed a block that the step read. Returns false if a step of
// this name had been saved already, in which case this one wrote nothing. Once a serial body has
// changed variables, it throws VariablesChanged in place of any Error but OutcomeUnknown.
bool step(const StepOptions& options, const std::function<void()>& closure);
inline void step(const std::function<void()>& closure) { step({}, closure); }

// A step whose save may still be going on.
class Saving {
 public:
  struct State;
  Saving() = default;
  explicit Saving(std::shared_ptr<State> state) : state_(std::move(state)) {}

  // Waits for the save and those before it, and returns or throws what step() would have, which
  // may be an earlier step's failure. An OutcomeUnknown is always this step's own. Any thread may
  // call it.
  bool wait() const;
  bool is_done() const;

 private:
  std::shared_ptr<State> state_;
};

// Like step(), but returns when the closure does, while the save goes on.
//
// This thread's next step_async starts at once from the unsaved state, unless somebody else has
// written an open array meanwhile. It fails if this one does. Anything else that the thread does
// with arrays waits for the saves first, and throws if one failed and wait() has not said so. If
// the thread or the program ends instead, it waits too, the fault is printed, and the program's
// exit code becomes 1.
Saving step_async(const StepOptions& options, const std::function<void()>& closure);
inline Saving step_async(const std::function<void()>& closure) { return step_async({}, closure); }

}  // namespace tarn
