#include "net/save_pace.hpp"

#include <algorithm>

namespace tarn::net {
namespace {

constexpr Duration kHarmlessQueueing = std::chrono::milliseconds(2);
constexpr double kSecondsInRate = 0.08;
constexpr double kSecondsInCapacity = 20;
// Programs may have this many times what they are using, so that their share can grow quickly.
constexpr double kRoomToGrow = 3;
constexpr double kLeastShareOfSaves = 0.1;
constexpr double kPartKeptInQueue = 0.7;
constexpr double kShareRegained = 0.1;

}  // namespace

void SavePace::add(const Sample& sample) {
  const double seconds = std::chrono::duration<double>(sample.span).count();
  if (seconds <= 0) return;
  const double weight = std::min(1.0, seconds / kSecondsInRate);
  saves_ += weight * (sample.saved_bytes / seconds - saves_);
  programs_ += weight * (sample.programs_bytes / seconds - programs_);
  capacity_ = std::max(capacity_ * (1 - seconds / kSecondsInCapacity), saves_ + programs_);

  const double least =
      std::max(kLeastShareOfSaves * capacity_, capacity_ - kRoomToGrow * programs_);
  double limit = limit_.value_or(capacity_);
  limit = sample.queueing > kHarmlessQueueing ? kPartKeptInQueue * limit
                                              : limit + kShareRegained * capacity_;
  limit = std::max(limit, least);
  limit_ = limit < (1 - kShareRegained) * capacity_ ? std::optional(limit) : std::nullopt;
}

}  // namespace tarn::net
