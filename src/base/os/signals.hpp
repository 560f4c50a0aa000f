// Keeping out of the way of a program's signal handlers.
#pragma once

#include <csignal>

namespace tarn::os {

// While it lives, no handler runs on this thread. Threads that it starts meanwhile never run one.
class SignalsBlocked {
 public:
  SignalsBlocked();
  SignalsBlocked(const SignalsBlocked&) = delete;
  ~SignalsBlocked();

 private:
  sigset_t before_{};
};

// Whether a handler is on this thread's stack. What it has interrupted may hold any lock.
bool is_in_signal_handler();

// Calls `probe`, and if that takes a second, `on_stuck` as a signal's handler. It allocates
// nothing.
void watch_for_deadlock(void (*probe)(), void (*on_stuck)(int));

}  // namespace tarn::os
