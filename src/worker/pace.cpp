#include "worker/pace.hpp"

#include <cmath>
#include <utility>

namespace tarn::worker {
namespace {

// Long beside the error of a cluster's clocks, and beside a piece of a loop.
constexpr Duration kPaceSlot = std::chrono::milliseconds(100);

}  // namespace

bool is_open_slot(ProgramId program, std::uint64_t slot, double pace) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return std::ldexp(static_cast<double>((number(program) + slot * kGoldenRatio) >> 11), -53) < pace;
}

void Pace::set(double pace) {
  pace_ = pace;
  review();
}

void Pace::review() {
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  const bool was_held = is_held_.exchange(!is_open_slot(program_, now / kPaceSlot, pace_));
  if (pace_ > 0 && pace_ < 1 && !std::exchange(is_timed_, true)) {
    loop_.after(kPaceSlot - now % kPaceSlot, [this] {
      is_timed_ = false;
      review();
    });
  }
  if (!was_held || is_held()) return;
  on_release_();
  for (const Task& task : std::exchange(waiting_, {})) task();
}

}  // namespace tarn::worker
