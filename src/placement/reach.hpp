// How far calls read from the element that they name.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

namespace tarn::placement {

// A box of offsets. It always holds the element itself.
class CallReach {
 public:
  static constexpr int kAxes = 4;

  void include(int axis, std::int64_t offset) {
    low_[axis] = std::min(low_[axis], offset);
    high_[axis] = std::max(high_[axis], offset);
  }
  void include(const CallReach& other) {
    for (int axis = 0; axis < kAxes; ++axis) {
      include(axis, other.low_[axis]);
      include(axis, other.high_[axis]);
    }
  }
  // The least offset and the greatest.
  std::pair<std::int64_t, std::int64_t> along(int axis) const { return {low_[axis], high_[axis]}; }

 private:
  std::array<std::int64_t, kAxes> low_{};
  std::array<std::int64_t, kAxes> high_{};
};

// That of the last few hundred calls.
class RecentReach {
 public:
  void add(const CallReach& call) {
    if (++calls_ % kCallsRemembered == 0) both_ = std::exchange(newer_, {});
    newer_.include(call);
    both_.include(call);
  }
  std::pair<std::int64_t, std::int64_t> along(int axis) const { return both_.along(axis); }

 private:
  static constexpr std::uint32_t kCallsRemembered = 256;
  CallReach both_;
  CallReach newer_;
  std::uint32_t calls_ = 0;
};

}  // namespace tarn::placement
