// The watcher's part in the system calls that an interpreter is refused.
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <ctime>
#include <utility>

#include "node/refusals.hpp"
#include "node/watcher/watcher.hpp"
#include "node/worker_ends.hpp"

namespace tarn::node::watcher {
namespace {

// A filter can name only the process that it was made for, so a fork can't signal itself. A timer
// can, and reaches no other process. `thread` may be 0 for any. Gives what a system call would.
long signal_self(pid_t thread, int signal) {
  if (signal == 0) return 0;
  sigevent event{};
  event.sigev_notify = thread == 0 ? SIGEV_SIGNAL : SIGEV_THREAD_ID;
  event.sigev_signo = signal;
  event._sigev_un._tid = thread;
  int timer = 0;
  if (::syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer) != 0) return -errno;
  // To delete a timer withdraws its signal, so each stays until the next of its kind.
  static constinit std::array<std::atomic<int>, NSIG> earlier{};
  ::syscall(SYS_timer_delete, earlier[signal].exchange(timer + 1) - 1);
  itimerspec left{.it_value = {.tv_nsec = 1}};
  ::syscall(SYS_timer_settime, timer, 0, &left, nullptr);
  while (::syscall(SYS_timer_gettime, timer, &left) == 0 && left.it_value.tv_nsec != 0)
    ::sched_yield();
  return 0;
}

// What tools that copy or unpack files do to those that they have made. Owners stay as they are.
std::optional<long> answer_for_temporary(int number, const RefusedCall& call) {
  const auto text = [&](int k) {
    return call.argument(k) != 0 ? reinterpret_cast<const char*>(call.argument(k)) : "";
  };
  const auto first = static_cast<int>(call.argument(0));
  const auto ignored = [&](int folder, const char* path, long result) {
    return is_temporary(folder, path) ? std::optional(result) : std::nullopt;
  };
  switch (number) {
#ifdef SYS_chmod
    case SYS_chmod:
      return set_mode(AT_FDCWD, text(0), call.argument(1));
    case SYS_chown:
    case SYS_lchown:
      return ignored(AT_FDCWD, text(0), 0);
#endif
    case SYS_fchmod:
      return set_mode(first, "", call.argument(1));
    case SYS_fchmodat:
      return set_mode(first, text(1), call.argument(2));
    case SYS_utimensat:
      return set_times(first, text(1), reinterpret_cast<const timespec*>(call.argument(2)));
    case SYS_fchownat:
      return ignored(first, text(1), 0);
    case SYS_setxattr:
    case SYS_lsetxattr:
      return ignored(AT_FDCWD, text(0), -EOPNOTSUPP);
    default:
      return {};
  }
}

long answer(int number, const RefusedCall& call) {
  const auto argument = [&](int k) { return static_cast<int>(call.argument(k)); };
  if ((number == SYS_kill || number == SYS_tgkill) && argument(0) == ::getpid()) {
    const int signal = argument(number == SYS_kill ? 1 : 2);
    if (std::ranges::count(kOutsidersSignals, signal) == 0)
      return signal_self(number == SYS_kill ? 0 : argument(1), signal);
  }
  if (const std::optional<long> result = answer_for_temporary(number, call)) return *result;
  // Python's Path.touch goes on to open its file, and SQLite's fchown would change nothing.
  const bool is_harmless = (number == SYS_utimensat && call.argument(2) == 0) ||
                           number == SYS_fchown || (number == SYS_socket && is_harmless_probe());
  if (!is_harmless) tell(Note::Kind::kRefusedCall, {}, number);
  return -EPERM;
}

[[gnu::constructor]] void catch_refusals() {
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO | SA_NODEFER;
  action.sa_sigaction = [](int, siginfo_t* info, void* context) {
    if (!RefusedCall::is_cause_of(*info)) ::_exit(128 + SIGSYS);
    const int error = errno;
    RefusedCall call(context);
    call.give(answer(info->si_syscall, call));
    errno = error;
  };
  ::sigaction(SIGSYS, &action, nullptr);
}

long refuse_program(long result) {
  if (!is_harmless_probe()) tell(Note::Kind::kRefusedCall, {}, SYS_clone);
  errno = EPERM;
  return result;
}

bool can_catch_refusals() {
  sigset_t blocked;
  return ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked) == 0 && sigismember(&blocked, SIGSYS) == 0;
}

int signal_thread(pthread_t thread, int signal) {
  clockid_t clock = 0;
  if (const int error = ::pthread_getcpuclockid(thread, &clock)) return error;
  const pid_t id = ~(clock >> 3);  // As Linux names a thread's clock.
  return ::syscall(SYS_tgkill, ::getpid(), id, signal) == 0 ? 0 : errno;
}

}  // namespace

// These make their calls with all signals blocked, or are called so by Python.
TARN_EXPORT(vfork, return refuse_program(-1))
TARN_EXPORT(fork, return can_catch_refusals() ? TARN_NEXT(fork)(0, 0, 0, 0, 0) : refuse_program(-1))
TARN_EXPORT(system, return a == 0 ? 0 : refuse_program(-1))
TARN_EXPORT(popen, return refuse_program(0))
TARN_EXPORT(posix_spawn, return refuse_program(EPERM))
TARN_EXPORT(posix_spawnp, return refuse_program(EPERM))
TARN_EXPORT(pthread_kill, return signal_thread(a, static_cast<int>(b)))

}  // namespace tarn::node::watcher
