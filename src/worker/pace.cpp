#include "worker/pace.hpp"

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

namespace tarn::worker {
namespace {

// Long beside the error of a cluster's clocks, and beside a piece of a loop.
constexpr Duration kPaceSlot = std::chrono::milliseconds(100);
constexpr int kMostSlotsAhead = 20;

constexpr Duration kLongestPutOff = std::chrono::seconds(2);

// In processor time.
constexpr Duration kMostLeeway = std::chrono::milliseconds(50);
constexpr Duration kLeewayWorthWaking = std::chrono::milliseconds(1);
// A long piece overdraws it, and must not hold the next small loops up for long.
constexpr Duration kMostOverdrawn = Leeway::kOfLoop;
constexpr int kTimePerLeeway = 200;

}  // namespace

bool is_open_slot(ProgramId program, std::uint64_t slot, double pace) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return std::ldexp(static_cast<double>((number(program) + slot * kGoldenRatio) >> 11), -53) < pace;
}

bool Leeway::allows(Duration had, Time now) {
  left_ = std::min(left_ + (now - std::exchange(refilled_at_, now)) / kTimePerLeeway, kMostLeeway);
  if (had >= kOfLoop) return false;
  is_awaited_ = left_ <= Duration{};
  return !is_awaited_;
}

void Leeway::spend(Duration time) { left_ = std::max(left_ - time, -kMostOverdrawn); }

std::optional<Duration> Leeway::take_wait() {
  if (!std::exchange(is_awaited_, false)) return std::nullopt;
  return (kLeewayWorthWaking - left_) * kTimePerLeeway;
}

void Pace::set(double pace) {
  pace_ = pace;
  review();
}

void Pace::after(Duration delay, Duration age, Task task) {
  loop_.after(delay, [this, age = age + delay, task = std::move(task)]() mutable {
    if (!is_held()) return task();
    const auto once = [pending = std::make_shared<Task>(std::move(task))] {
      if (*pending) std::exchange(*pending, nullptr)();
    };
    on_next_release(once);
    loop_.after(std::min(age, kLongestPutOff), once);
  });
}

void Pace::review() {
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  const std::int64_t slot = now / kPaceSlot;
  const bool is_open = is_open_slot(program_, slot, pace_);
  ++timers_;
  if (pace_ > 0 && pace_ < 1) {
    int ahead = 1;
    while (ahead < kMostSlotsAhead && is_open_slot(program_, slot + ahead, pace_) == is_open)
      ++ahead;
    loop_.after((slot + ahead) * kPaceSlot - now, [this, timer = timers_] {
      if (timer == timers_) review();
    });
  }
  if (is_held_.exchange(!is_open) != is_open) return;
  on_change_(!is_open);
  if (!is_open) return;
  for (const Task& task : std::exchange(waiting_, {})) task();
}

}  // namespace tarn::worker
