#include "worker/execute/fiber.hpp"

#include <execinfo.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <csignal>
#include <cstdlib>
#include <mutex>
#include <new>

#include "base/check.hpp"
#include "node/refusals.hpp"
#include "process_state/ambient/ambient.hpp"
#include "process_state/ambient/instructions.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/objects.hpp"
#include "worker/diagnostics/output.hpp"
#include "worker/diagnostics/stops.hpp"
#include "worker/execute/guard_page.hpp"
#include "worker/execute/stack_switch.hpp"

#ifdef __SANITIZE_THREAD__
// ThreadSanitizer's own sigaction expects a handler to return, and leaves signals blocked if not.
extern "C" int __sigaction(int, const struct sigaction*, struct sigaction*) noexcept;
constexpr auto kSetHandler = __sigaction;
#else
constexpr auto kSetHandler = sigaction;
#endif

namespace tarn::worker {
namespace {

// One mapping holds, from the bottom: the signal handler's stack, a guard, and the fibers' stack.
constexpr std::size_t kSignalStackBytes = std::size_t{256} << 10;

// A program's own frames touch each page, and so meet any guard. A library's may not, so the guard
// is larger than any local array that could be of use. It takes addresses, but no memory.
std::size_t mapping_bytes() {
  static const std::size_t kGuardBytes = [] {
    rlimit addresses{};
    getrlimit(RLIMIT_AS, &addresses);
    return std::bit_floor(
        std::clamp<rlim_t>(addresses.rlim_cur / 1024, 64 << 20, rlim_t{16} << 30));
  }();
  return kSignalStackBytes + kGuardBytes + kBodyStackBytes;
}

// gfortran puts code there to pass an internal procedure, and marks the module so.
bool has_code_on_stack() {
  const auto asks_for_it = [](const Elf64_Phdr& segment) {
    return segment.p_type == PT_GNU_STACK && (segment.p_flags & PF_X) != 0;
  };
  return std::ranges::any_of(globals::loaded_objects(), [&](const globals::Object& object) {
    return std::ranges::any_of(object.segments(), asks_for_it);
  });
}

constexpr std::size_t kChunkBytes = std::size_t{16} << 10;
constexpr std::size_t kHeaderBytes = 16;  // Holds a parked stack's size, and keeps it aligned.

struct Stack {
  const void* bottom = nullptr;
  std::size_t size = 0;
};

// AddressSanitizer clears its marks from frames that a throw skips only if it knows which stack is
// in use. Returns the one that it knew before.
Stack tell_sanitizer([[maybe_unused]] Stack next) {
  Stack previous;
#ifdef __SANITIZE_ADDRESS__
  void* fake_stack = nullptr;
  __sanitizer_start_switch_fiber(&fake_stack, next.bottom, next.size);
  __sanitizer_finish_switch_fiber(fake_stack, &previous.bottom, &previous.size);
#endif
  return previous;
}

// Parked stacks are mostly out of the cache, and the next is likely to be as large as the last.
// g++ drops a call of a function that only prefetches.
[[gnu::always_inline]] inline void prefetch(const void* record, std::size_t size) {
  constexpr std::size_t kLineBytes = 64, kMostBytes = 2048;
  for (std::size_t at = 0; at < std::min(size + kLineBytes, kMostBytes); at += kLineBytes)
    __builtin_prefetch(static_cast<const std::byte*>(record) + at);
}

}  // namespace

struct alignas(16) Parked::Chunk {
  Chunk* next = nullptr;
  std::size_t capacity = 0;
  std::size_t begin = 0;
  std::size_t end = 0;

  std::byte* data() { return reinterpret_cast<std::byte*>(this + 1); }

  // The last freed is the first reused, while it is still in cache.
  [[gnu::tls_model("initial-exec")]] static inline thread_local Chunk* spare = nullptr;
  [[gnu::tls_model("initial-exec")]] static inline thread_local std::size_t bytes_in_use = 0;

  static Chunk* make(std::size_t size) {
    const std::size_t capacity = std::max(size, kChunkBytes);
    bytes_in_use += capacity;
    void* memory =
        capacity == kChunkBytes && spare != nullptr ? std::exchange(spare, spare->next) :
                                                    operator new(sizeof(Chunk) + capacity);
    return new (memory) Chunk{.capacity = capacity};
  }

  // Returns the next.
  Chunk* release() {
    bytes_in_use -= capacity;
    Chunk* following = next;
    if (capacity == kChunkBytes) {
      next = std::exchange(spare, this);
    } else {
      operator delete(this);
    }
    return following;
  }
};

Parked& Parked::operator=(Parked&& other) noexcept {
  std::swap(oldest_, other.oldest_);
  std::swap(newest_, other.newest_);
  std::swap(count_, other.count_);
  return *this;
}

Parked::~Parked() {
  while (oldest_ != nullptr) oldest_ = oldest_->release();
}

struct Fibers::Switch {
  [[gnu::tls_model("initial-exec")]] static inline thread_local Fibers* current = nullptr;

  // A crash in a body ends only its fiber. Any other is the runtime's, and ends the process.
  static void on_signal(int signal, siginfo_t* info, void* context) {
    if (signal == SIGSYS && node::RefusedCall::is_cause_of(*info)) {
      node::RefusedCall(context).give(-EPERM);
      return ambient::Ambient::absorb_refused_call(info->si_syscall);
    }
    if (signal == SIGTRAP &&
        ambient::resume_after_trap(context, globals::heap::tally.is_counting || ambient::starter()))
      return;
    if (signal == SIGSEGV && absorb_guard_fault(info->si_addr, context)) return;
    if (signal == SIGSEGV && ambient::Ambient::absorb_fault(info->si_addr)) return;
    if (signal == SIGSEGV &&
        globals::resume_after_fault(info->si_addr, is_on_fiber(), ambient::starter().has_value()))
      return;
    const bool is_passed_on = signal == SIGABRT && info->si_code == SI_QUEUE;
    if (is_on_fiber() && is_passed_on) {
      current->crash_ = *static_cast<const Crash*>(info->si_value.sival_ptr);
      current->leave(Ending::kCrashed);
    }
    if (is_on_fiber()) end_fiber(*current, signal, info->si_addr);
    if (is_passed_on && current != nullptr &&
        (current->crash_.signal != 0 || ambient::has_stranded_threads()))
      return;
    if (const std::optional<pthread_t> starter = ambient::starter())
      pass_on(*starter, signal, info->si_addr);
    std::signal(signal, SIG_DFL);
    diagnostics::release_stderr();
    std::array<void*, 12> frames{};
    backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
    std::raise(signal);
  }

  [[noreturn]] static void end_fiber(Fibers& fibers, int signal, const void* address) {
    // Tracing a damaged stack crashes again, and the frames up to there must do.
    if (!std::exchange(fibers.is_tracing_, true)) {
      alarm(kRecoverySeconds);
      fibers.crash_ = {signal, address,
                       signal == SIGSEGV && address >= fibers.mapping_ && address < fibers.top_,
                       diagnostics::take_foretold_cause()};
      fibers.crash_.backtrace.record();
    }
    fibers.is_tracing_ = false;
    fibers.leave(Ending::kCrashed);
  }

  // A thread that a body has started can't go on, and the body may be waiting for it.
  [[noreturn]] static void pass_on(pthread_t starter, int signal, const void* address) {
    Crash crash{signal, address, false, diagnostics::take_foretold_cause()};
    crash.backtrace.record();
    ambient::stop_counting_thread();
    interrupt(starter, crash);
    // It ends unknown to the C library, so its stack stays, and with it the crash.
    while (true) syscall(SYS_exit, 0);
  }

  static void catch_crashes() {
    struct sigaction action {};
    action.sa_sigaction = on_signal;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
    for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGTRAP, SIGSYS})
      kSetHandler(signal, &action, nullptr);
  }
};

Fibers::Fibers()
    : mapping_(static_cast<std::byte*>(mmap(nullptr, mapping_bytes(), PROT_NONE,
                                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))),
      top_(mapping_ + mapping_bytes()),
      has_code_(has_code_on_stack()) {
  TARN_CHECK(mapping_ != MAP_FAILED);
  TARN_CHECK(mprotect(mapping_, kSignalStackBytes, PROT_READ | PROT_WRITE) == 0);
  TARN_CHECK(mprotect(top_ - kBodyStackBytes, kBodyStackBytes,
                      PROT_READ | PROT_WRITE | (has_code_ ? PROT_EXEC : 0)) == 0);
  const stack_t signal_stack{.ss_sp = mapping_, .ss_flags = 0, .ss_size = kSignalStackBytes};
  TARN_CHECK(sigaltstack(&signal_stack, nullptr) == 0);
  Switch::current = this;
  Switch::catch_crashes();
  node::trap_refused_calls();
}

Fibers::~Fibers() {
  Switch::current = nullptr;
  const stack_t none{.ss_sp = nullptr, .ss_flags = SS_DISABLE, .ss_size = 0};
  sigaltstack(&none, nullptr);
  munmap(mapping_, mapping_bytes());
}

bool Fibers::is_on_fiber() {
  return Switch::current != nullptr && Switch::current->scheduler_ != nullptr;
}

void Fibers::interrupt(pthread_t thread, Crash& crash) {
  pthread_sigqueue(thread, SIGABRT, {.sival_ptr = &crash});
}

std::size_t Fibers::parked_bytes() { return Parked::Chunk::bytes_in_use; }

template <class Enter>
Fibers::Ending Fibers::run(Enter enter) {
  const Stack own = tell_sanitizer({top_ - kBodyStackBytes, kBodyStackBytes});
  enter();
  scheduler_ = nullptr;
  tell_sanitizer(own);
  const auto* bottom =
      ending_ == Ending::kCrashed ? top_ - kBodyStackBytes : static_cast<std::byte*>(fiber_);
  ASAN_UNPOISON_MEMORY_REGION(bottom, top_ - bottom);
  if (ending_ == Ending::kSuspended) park(bottom);
  return ending_;
}

Fibers::Ending Fibers::start(void (*entry)(void*), void* argument) {
  return run([&] { tarn_start_on_stack(&scheduler_, top_, entry, argument); });
}

Fibers::Ending Fibers::resume(Parked& parked, const void* value) {
  Parked::Chunk& chunk = *parked.oldest_;
  const std::byte* record = chunk.data() + chunk.begin;
  std::size_t size = 0;
  std::memcpy(&size, record, sizeof size);
  std::memcpy(top_ - size, record + kHeaderBytes, size);
  if (has_code_)
    __builtin___clear_cache(reinterpret_cast<char*>(top_ - size), reinterpret_cast<char*>(top_));
  chunk.begin += kHeaderBytes + size;
  if (chunk.begin < chunk.end) {
    prefetch(chunk.data() + chunk.begin, size);
  } else if (chunk.next != nullptr) {
    prefetch(chunk.next, size);
  }
  --parked.count_;
  if (chunk.begin == chunk.end) {
    parked.oldest_ = chunk.release();
    if (parked.oldest_ == nullptr) parked.newest_ = nullptr;
  }
  return run([&] { tarn_switch_stack(&scheduler_, top_ - size, value); });
}

void Fibers::park(const std::byte* bottom) {
  Parked& parked = *parking_;
  const auto size = static_cast<std::size_t>(top_ - bottom);
  Parked::Chunk* chunk = parked.newest_;
  if (chunk == nullptr || chunk->end + kHeaderBytes + size > chunk->capacity) {
    Parked::Chunk* fresh = Parked::Chunk::make(kHeaderBytes + size);
    (chunk == nullptr ? parked.oldest_ : chunk->next) = fresh;
    parked.newest_ = chunk = fresh;
  }
  std::byte* record = chunk->data() + chunk->end;
  std::memcpy(record, &size, sizeof size);
  std::memcpy(record + kHeaderBytes, bottom, size);
  chunk->end += kHeaderBytes + size;
  ++parked.count_;
  if (chunk->end + kHeaderBytes + size <= chunk->capacity) {
    prefetch(chunk->data() + chunk->end, size);
  } else if (Parked::Chunk::spare != nullptr) {
    prefetch(Parked::Chunk::spare, size);
  }
}

const void* Fibers::suspend(Parked& into) {
  parking_ = &into;
  ending_ = Ending::kSuspended;
  return tarn_switch_stack(&fiber_, scheduler_, nullptr);
}

void Fibers::finish() { leave(Ending::kFinished); }

void Fibers::leave(Ending ending) {
  ending_ = ending;
  tarn_switch_stack(&fiber_, scheduler_, nullptr);
  __builtin_unreachable();
}

}  // namespace tarn::worker
