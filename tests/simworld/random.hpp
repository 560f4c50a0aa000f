// Seeded choices that are the same with every compiler and standard library.
#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "base/scheduler.hpp"

namespace tarn::sim {

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t next() { return engine_(); }
  // From 0 to `bound` - 1.
  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  // Both ends are included.
  std::uint64_t between(std::uint64_t low, std::uint64_t high) {
    return low + below(high - low + 1);
  }
  Duration between(Duration low, Duration high) {
    return low + Duration(below((high - low).count() + 1));
  }
  double fraction() { return static_cast<double>(next() >> 11U) * 0x1p-53; }
  bool chance(double probability) { return probability > 0 && fraction() < probability; }

  // Like real delays: mostly near `usual`, and now and then up to 20 times that.
  Duration delay(Duration usual) { return between(usual / 4, usual * (chance(0.03) ? 20 : 2)); }

  template <class Range>
  auto& pick(Range& range) {
    return *std::next(std::begin(range), static_cast<std::ptrdiff_t>(below(std::size(range))));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tarn::sim
