#include "caller/library/crash_guard.hpp"

#include <absl/cleanup/cleanup.h>
#include <cxxabi.h>
#include <unistd.h>

#include <cfenv>
#include <csetjmp>
#include <csignal>
#include <cstring>

#include "base/os/signals.hpp"
#include "caller/library/crew.hpp"
#include "caller/resident/hands.hpp"
#include "process_state/ambient/threads.hpp"
#include "worker/execute/body_fibers.hpp"

namespace tarn::library {
namespace {

constexpr std::array kCrashSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGTRAP};

[[gnu::tls_model("initial-exec")]] constinit thread_local std::string_view last_words;

constinit std::mutex handlers_mutex;
constinit int handlers_users = 0;

using Handler = void (*)(int, siginfo_t*, void*);  // Null for SIG_DFL.

void replace_handlers(Handler from, Handler to) {
  for (const int signal : kCrashSignals) {
    struct sigaction action {};
    if (sigaction(signal, nullptr, &action) != 0 || action.sa_sigaction != from) continue;
    action.sa_sigaction = to;
    action.sa_flags = to != nullptr ? SA_SIGINFO | SA_ONSTACK | SA_NODEFER : 0;
    sigaction(signal, &action, nullptr);
  }
}

// For a handler to run on once the thread's own stack has overflowed.
class SpareStack {
 public:
  SpareStack() {
    sigaltstack(nullptr, &earlier_);
    if ((earlier_.ss_flags & SS_DISABLE) == 0) return;
    memory_ = std::make_unique_for_overwrite<std::byte[]>(kBytes);
    const stack_t own{.ss_sp = memory_.get(), .ss_flags = 0, .ss_size = kBytes};
    sigaltstack(&own, nullptr);
  }
  SpareStack(const SpareStack&) = delete;
  ~SpareStack() {
    if (memory_) sigaltstack(&earlier_, nullptr);
  }

 private:
  static constexpr std::size_t kBytes = std::size_t{96} << 10;

  stack_t earlier_{};
  std::unique_ptr<std::byte[]> memory_;
};

}  // namespace

struct CrashGuard::Landing {
  sigjmp_buf place{};
  const pid_t process = getpid();
  const Crew::Member* const member = Crew::member();
  int signal = 0;
  int exit_code = 0;
  diagnostics::Backtrace backtrace;

  // The others of a team would wait for ever at its next barrier.
  bool is_within_reach() const { return getpid() == process && Crew::member() == member; }
};

CrashGuard::Handlers::Handlers() {
  const std::lock_guard lock(handlers_mutex);
  if (handlers_users++ == 0) replace_handlers(nullptr, on_signal);
}

CrashGuard::Handlers::~Handlers() {
  const std::lock_guard lock(handlers_mutex);
  if (--handlers_users == 0) replace_handlers(on_signal, nullptr);
}

bool CrashGuard::Handlers::has(int signal) {
  struct sigaction action {};
  return sigaction(signal, nullptr, &action) == 0 && action.sa_sigaction == on_signal &&
         (action.sa_flags & SA_NODEFER) != 0 && (action.sa_flags & SA_SIGINFO) != 0;
}

void CrashGuard::on_signal(int signal, siginfo_t* info, void* context) {
  if (resident::Hands::heed_signal(signal, *info, *static_cast<ucontext_t*>(context))) return;
  Landing* const own = landing;
  const bool is_from_outside = info->si_code <= 0 && info->si_pid != getpid();
  if (own == nullptr || !own->is_within_reach() || is_from_outside) {
    if (!last_words.empty() && !is_from_outside) {
      std::ignore = ::write(STDERR_FILENO, last_words.data(), last_words.size());
      std::_Exit(EXIT_FAILURE);
    }
    std::signal(signal, SIG_DFL);
    std::raise(signal);
    return;
  }
  // Tracing a damaged stack crashes again, and the frames up to there must do.
  if (std::exchange(own->signal, signal) == 0) own->backtrace.record();
  siglongjmp(own->place, 1);
}

std::optional<std::string> CrashGuard::run(absl::FunctionRef<void()> body) {
  const Handlers handlers;
  const SpareStack stack;
  const auto own = std::make_unique<Landing>();
  auto& exceptions = *reinterpret_cast<worker::ExceptionState*>(abi::__cxa_get_globals());
  const worker::ExceptionState earlier_exceptions = exceptions;
  std::fenv_t environment{};
  std::fegetenv(&environment);
  const absl::Cleanup at_end = [] {
    landing = nullptr;
    ambient::LoopInCaller::before_exit = nullptr;
  };
  if (sigsetjmp(own->place, 1) == 0) {
    landing = own.get();
    ambient::LoopInCaller::before_exit = note_exit;
    body();
    return std::nullopt;
  }
  landing = nullptr;
  exceptions = earlier_exceptions;
  std::fesetenv(&environment);
  const std::string cause = own->signal == 0
                                ? fmt::format("the body called exit({})", own->exit_code)
                                : fmt::format("the body crashed with signal {} ({})", own->signal,
                                              sigdescr_np(own->signal));
  return cause + own->backtrace.text();
}

void CrashGuard::run_or_exit(absl::FunctionRef<void()> work, std::string_view message) {
  const Handlers handlers;
  const SpareStack stack;
  last_words = message;
  const absl::Cleanup at_end = [] { last_words = {}; };
  work();
}

void CrashGuard::note_exit(int code) {
  Landing* const own = landing;
  if (own == nullptr || !own->is_within_reach() || os::is_in_signal_handler()) return;
  own->exit_code = code;
  own->backtrace.record();
  siglongjmp(own->place, 1);
}

}  // namespace tarn::library
