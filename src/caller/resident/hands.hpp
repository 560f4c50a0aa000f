// The threads that run a program's resident loops, and how a body on one of them is abandoned.
#pragma once

#include <absl/functional/function_ref.h>
#include <pthread.h>

#include <atomic>
#include <chrono>
#include <csetjmp>
#include <csignal>
#include <deque>
#include <mutex>

#include "caller/resident/seconds.hpp"
#include "tarn/detail/flat.hpp"

namespace tarn::resident {

using Need = detail::flat::Need;

// Why a body did not come back.
struct Exit {
  alignas(8) Need need = Need::kNothing;
  detail::Slot slot = detail::kNoSlot;
};

// One thread at a time may use it, and is then hand 0. It is never destroyed.
class Hands {
 public:
  // A pure body can raise only these. Their handler must begin with heed_signal().
  static constexpr std::array kSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL};

  // It has fewer if the system refuses threads, and none if it refuses the first.
  explicit Hands(int wanted);

  int size() const { return static_cast<int>(hands_.size()); }

  // Calls `work(hand, k)` for each k, and returns once all have. Each hand begins with the same
  // share every time, which is then in its cache. Work that throws for want of memory stops the
  // rest.
  void run(Index count, bool in_parallel, absl::FunctionRef<void(int, Index)> work);
  // The same for work that is no body's. It throws std::bad_alloc if any of that has.
  void share_out(Index count, bool in_parallel, absl::FunctionRef<void(Index)> work);

  // Within `work`, bodies are abandoned once one has stopped the rest, or `patience` has passed.
  // `blocked` are the calling thread's signals. Gives the first reason for stopping.
  Exit watch(Seconds patience, const sigset_t& blocked, absl::FunctionRef<void()> work);
  void stop(Exit why);  // Unless that needs nothing.
  bool is_stopped() const { return exit_.load(std::memory_order_relaxed).need != Need::kNothing; }
  // Runs a pure body on the calling hand.
  static Exit guard(absl::FunctionRef<void()> body);

  // Neither returns if the calling thread is in such a body. The second says whether the signal was
  // only meant for one.
  static void leave_body(Exit why);
  static bool heed_signal(int signal, const siginfo_t& info, const ucontext_t& context);

 private:
  struct alignas(128) Hand {
    pthread_t thread{};
    std::uint64_t blocked = 0;  // The first 64 signals.
    sigjmp_buf landing{};
    Exit exit;
    std::atomic<bool> is_in_body = false;
    std::atomic<bool> is_signalled = false;
    alignas(64) std::atomic<Index> next = 0;  // Of its share.
    Index end = 0;
  };

  void serve(int number);
  void call(int number);
  [[noreturn]] void keep_watch();

  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local Hand* own = nullptr;

  std::deque<Hand> hands_;
  const absl::FunctionRef<void(int, Index)>* work_ = nullptr;
  alignas(64) std::atomic<std::uint32_t> round_ = 0;
  std::atomic<bool> is_open_ = false;
  alignas(64) std::atomic<int> working_ = 0;
  alignas(64) std::atomic<Exit> exit_{};

  std::mutex mutex_;      // Signals are sent under it, and only while there is a deadline.
  Seconds deadline_ = 0;  // Or 0.
  std::atomic<bool> is_watch_awake_ = false;
};

}  // namespace tarn::resident
