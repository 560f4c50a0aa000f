#include "caller/resident/hands.hpp"

#include <absl/cleanup/cleanup.h>

#include <cfenv>
#include <cstring>
#include <thread>

#include "base/check.hpp"
#include "base/os/signals.hpp"
#include "tarn/detail/seen_nans.hpp"

namespace tarn::detail::flat {

constinit thread_local Log tarn_flat_log{};
constinit thread_local Iteration tarn_flat_iteration;

void tarn_flat_leave(Need need, Slot slot) noexcept {
  resident::Hands::leave_body({need, slot});
  invariant_broken("a flat version is guarded", __FILE__, __LINE__);
}

}  // namespace tarn::detail::flat

namespace tarn::resident {
namespace {

constexpr int kStopSignal = SIGILL;
constexpr auto kBetweenLooks = std::chrono::milliseconds(20);
constexpr int kIdleLooks = 50;
// The next loop usually comes sooner than a sleeping thread could be woken for it.
constexpr Seconds kSpin = 200e-6;

std::uint64_t first_of(const sigset_t& signals) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, &signals, sizeof bits);
  return bits;
}

// After a moment it lets any other thread have the core.
void relax(int& spins) {
  constexpr int kPauses = 200;
  if (++spins > kPauses) return std::this_thread::yield();
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

}  // namespace

Hands::Hands(int wanted) {
  const os::SignalsBlocked blocked;
  const std::lock_guard lock(mutex_);
  try {
    std::thread([this] { keep_watch(); }).detach();
    for (hands_.emplace_back(); size() < wanted; hands_.emplace_back())
      std::thread([this, number = size()] { serve(number); }).detach();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): those so far will do.
  }
}

void Hands::serve(int number) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : kSignals) sigaddset(&signals, signal);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  pthread_sigmask(SIG_BLOCK, nullptr, &signals);
  std::fesetenv(FE_DFL_ENV);
  detail::seen_nans = detail::SeenNans::kAsOne;
  {
    const std::lock_guard lock(mutex_);
    own = &hands_[number];
    own->thread = pthread_self();
    own->blocked = first_of(signals);
  }
  for (std::uint32_t seen = 0;;) {
    int spins = 0;
    for (const Seconds until = seconds_now() + kSpin; round_ == seen && seconds_now() < until;)
      relax(spins);
    round_.wait(seen);
    seen = round_;
    ++working_;
    if (is_open_) call(number);
    --working_;
  }
}

void Hands::call(int number) {
  try {
    for (int turn = 0; turn < size(); ++turn) {
      Hand& owner = hands_[(number + turn) % size()];
      for (Index k = 0; owner.next < owner.end && (k = owner.next++) < owner.end;)
        (*work_)(number, k);
    }
  } catch (const std::bad_alloc&) {
    stop({Need::kWorkers});
  }
}

void Hands::run(Index count, bool in_parallel, absl::FunctionRef<void(int, Index)> work) {
  const int sharers = in_parallel ? static_cast<int>(std::clamp<Index>(count, 1, size())) : 1;
  for (int k = 0; k < sharers; ++k)
    hands_[k].next = count * k / sharers, hands_[k].end = count * (k + 1) / sharers;
  for (int k = sharers; k < size(); ++k) hands_[k].end = 0;
  work_ = &work;
  if (sharers == 1) return call(0);
  is_open_ = true;
  ++round_;
  round_.notify_all();
  call(0);
  is_open_ = false;  // All is taken, so nobody waits for a hand that comes late.
  for (int spins = 0; working_ != 0;) relax(spins);
}

void Hands::share_out(Index count, bool in_parallel, absl::FunctionRef<void(Index)> work) {
  exit_ = Exit{};
  run(count, in_parallel, [&](int /*hand*/, Index k) { work(k); });
  if (is_stopped()) throw std::bad_alloc();
}

Exit Hands::watch(Seconds patience, const sigset_t& blocked, absl::FunctionRef<void()> work) {
  exit_ = Exit{};
  {
    const std::lock_guard lock(mutex_);
    own = &hands_.front();
    own->thread = pthread_self();
    own->blocked = first_of(blocked);
    deadline_ = seconds_now() + patience;
    if (!is_watch_awake_.exchange(true)) is_watch_awake_.notify_one();
  }
  const absl::Cleanup at_end = [this, nans = detail::seen_nans] {
    detail::seen_nans = nans;
    const std::lock_guard lock(mutex_);
    deadline_ = 0;
    // Later, a signal might find no handler.
    for (const Hand& hand : hands_)
      while (hand.is_signalled) std::this_thread::yield();
    own = nullptr;
  };
  detail::seen_nans = detail::SeenNans::kAsOne;
  work();
  return exit_;
}

void Hands::stop(Exit why) {
  for (Exit earlier = exit_; why.need != Need::kNothing && earlier.need == Need::kNothing;)
    if (exit_.compare_exchange_weak(earlier, why)) return;
}

void Hands::keep_watch() {
  for (int idle = 0;; std::this_thread::sleep_for(kBetweenLooks)) {
    is_watch_awake_.wait(false);
    const std::lock_guard lock(mutex_);
    idle = deadline_ == 0 ? idle + 1 : 0;
    if (idle > kIdleLooks) is_watch_awake_ = false, idle = 0;
    if (deadline_ == 0) continue;
    if (seconds_now() > deadline_) stop({Need::kWorkers});
    for (Hand& hand : hands_)
      if (is_stopped() && hand.is_in_body && !hand.is_signalled.exchange(true))
        pthread_kill(hand.thread, kStopSignal);
  }
}

Exit Hands::guard(absl::FunctionRef<void()> body) {
  if (sigsetjmp(own->landing, 0) != 0) return own->exit;
  Hand& hand = *own;
  errno = 0;
  hand.is_in_body.store(true, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  body();
  hand.is_in_body.store(false, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return {errno != 0 ? Need::kWorkers : Need::kNothing};  // They know which iteration has set it.
}

void Hands::leave_body(Exit why) {
  if (own == nullptr || !own->is_in_body.exchange(false)) return;
  own->exit = why;
  siglongjmp(own->landing, 1);
}

bool Hands::heed_signal(int signal, const siginfo_t& info, const ucontext_t& context) {
  if (own == nullptr) return false;
  const bool is_stop =
      signal == kStopSignal && info.si_code == SI_TKILL && own->is_signalled.exchange(false);
  // With other signals blocked, it is in a handler of the program's, which has interrupted the
  // body.
  if ((is_stop || info.si_code > 0) && first_of(context.uc_sigmask) == own->blocked)
    leave_body({Need::kWorkers});
  return is_stop;
}

}  // namespace tarn::resident
