#include "base/os/signals.hpp"

#include <unistd.h>
#include <unwind.h>

namespace tarn::os {

SignalsBlocked::SignalsBlocked() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before_);
}

SignalsBlocked::~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

bool is_in_signal_handler() {
  int was_interrupted = 0;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* result) {
        int* const interrupted = static_cast<int*>(result);
        _Unwind_GetIPInfo(frame, interrupted);
        return *interrupted != 0 ? _URC_END_OF_STACK : _URC_NO_REASON;
      },
      &was_interrupted);
  return was_interrupted != 0;
}

void watch_for_deadlock(void (*probe)(), void (*on_stuck)(int)) {
  struct sigaction action {};
  struct sigaction action_before {};
  action.sa_handler = on_stuck;
  const SignalsBlocked others;
  sigaction(SIGALRM, &action, &action_before);
  sigset_t only_alarm;
  sigemptyset(&only_alarm);
  sigaddset(&only_alarm, SIGALRM);
  const unsigned alarm_before = alarm(1);
  pthread_sigmask(SIG_UNBLOCK, &only_alarm, nullptr);
  probe();
  alarm(alarm_before);
  sigaction(SIGALRM, &action_before, nullptr);
}

}  // namespace tarn::os
