// Keeps the promise of tarn::Error, and of settle(), that no body's change to a variable remains.
#pragma once

#include <atomic>
#include <string>
#include <utility>

#include "tarn/error.hpp"

namespace tarn::library {

// It lives during a loop or step, which the program may try again if it fails.
class VariableWatch {
 public:
  // An OpenMP team shares its first thread's.
  static constinit inline thread_local VariableWatch* innermost = nullptr;

  // Returns `work()`. After note_change(), an Error that leaves it goes to rethrow_after_change().
  template <class Work>
  static auto over(Work work) {
    const VariableWatch watch;
    try {
      return work();
    } catch (const Error& error) {
      if (watch.has_changed_) rethrow_after_change(error);
      throw;
    }
  }

  // A body has changed the program's variables for good, or may have.
  static void note_change();
  static bool has_seen_change() { return innermost != nullptr && innermost->has_changed_; }

  // Only while `error` is being handled. It becomes VariablesChanged, unless it is an
  // OutcomeUnknown, which is noted for settle().
  [[noreturn]] static void rethrow_after_change(const Error& error);

 private:
  VariableWatch() = default;
  ~VariableWatch() { innermost = outer_; }

  VariableWatch* const outer_ = std::exchange(innermost, this);
  mutable std::atomic<bool> has_changed_ = false;
};

// For the ID of a call, or the name of a step's latest try, that is not known to have been saved.
void set_left_changes(const CallName& call, bool has_left_any);
// For one that was not applied: throws VariablesChanged if it has left any.
void expect_no_changes_left(const CallName& call);

}  // namespace tarn::library
