// How a confined process learns of the system calls that it is refused. They raise SIGSYS, whose
// handler gives them their result. A thread that has blocked that signal ends its process instead.
#pragma once

#include <ucontext.h>

#include <csignal>
#include <string>

namespace tarn::node {

// In a worker: a pipe with the filter for trap_refused_calls(). An unconfined one's is empty.
inline constexpr int kTrapFilter = 61;

// In a worker, once it has that handler. It binds this thread and those that it starts. Until then
// such calls only fail, as the constructors of the program's libraries may make them.
void trap_refused_calls();

// Follows "made" in a message.
std::string describe_refused_call(int number);

// A refused call, from the arguments of the handler. Async-signal-safe.
class RefusedCall {
 public:
  static bool is_cause_of(const siginfo_t& info) { return info.si_code == kFromFilter; }
  explicit RefusedCall(void* context) : state_(static_cast<ucontext_t*>(context)->uc_mcontext) {}

#ifdef __x86_64__
  long argument(int k) const { return state_.gregs[k == 0 ? REG_RDI : k == 1 ? REG_RSI : REG_RDX]; }
  void give(long result) { state_.gregs[REG_RAX] = result; }
#else
  long argument(int k) const { return static_cast<long>(state_.regs[k]); }
  void give(long result) { state_.regs[0] = result; }
#endif

 private:
  static constexpr int kFromFilter = 1;  // SYS_SECCOMP, which the C library doesn't define.
  mcontext_t& state_;
};

}  // namespace tarn::node
