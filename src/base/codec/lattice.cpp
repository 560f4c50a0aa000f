#include "base/codec/lattice.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

namespace tarn::codec {
namespace {

constexpr std::size_t kSampleSize = 384;
// The smallest gap in a sample may span a few steps.
constexpr int kMaxStepsInGap = 6;
// Offsets cost about two bits, so a finer lattice saves nothing.
constexpr double kLeastStep = 16;
// How far from a point a sampled value may be, in steps.
constexpr double kTolerance = 0.125;

Word point(const Lattice& lattice, Word number) {
  const __int128_t fraction = __int128_t{as_signed(number)} * lattice.step_fraction;
  return lattice.origin + number * lattice.step + static_cast<Word>(((fraction >> 63) + 1) >> 1);
}

// The number of steps from the first of `sorted` to the last, or 0 if some value is off the
// lattice. It works outwards from the gap after `first`, so that each value sharpens the step for
// the next.
double count_steps(const std::vector<std::int64_t>& sorted, std::size_t first, double steps) {
  const auto distance = [&](std::size_t from, std::size_t to) {
    return static_cast<double>(static_cast<Word>(sorted[to]) - static_cast<Word>(sorted[from]));
  };
  for (std::size_t last = first + 1; last - first + 1 < sorted.size();) {
    const double step = distance(first, last) / steps;
    if (step < kLeastStep) return 0;
    const bool upwards = first == 0 || (last + 1 < sorted.size() &&
                                        distance(last, last + 1) < distance(first - 1, first));
    upwards ? ++last : --first;
    const double exact = distance(first, last) / step;
    steps = std::round(exact);
    if (std::abs(exact - steps) > kTolerance || steps > 0x1p32) return 0;
  }
  return steps;
}

}  // namespace

std::optional<Lattice> find_lattice(std::span<const Word> values) {
  std::vector<std::int64_t> sorted(std::min(kSampleSize, values.size()));
  for (std::size_t i = 0; i < sorted.size(); ++i) {
    sorted[i] = as_signed(values[sample_index(i, values.size())]);
  }
  std::ranges::sort(sorted);
  sorted.erase(std::unique(sorted.begin(), sorted.end()), sorted.end());
  if (sorted.size() < 8) return std::nullopt;

  const auto gap = [&](std::size_t i) { return static_cast<Word>(sorted[i + 1]) - sorted[i]; };
  std::size_t closest = 0;
  for (std::size_t i = 1; i + 1 < sorted.size(); ++i) {
    if (gap(i) < gap(closest)) closest = i;
  }
  for (int in_gap = 1; in_gap <= kMaxStepsInGap; ++in_gap) {
    const auto steps = static_cast<Word>(count_steps(sorted, closest, in_gap));
    if (steps == 0) continue;
    const auto origin = static_cast<Word>(sorted.front());
    const __uint128_t step = (__uint128_t{sorted.back() - origin} << 64) / steps;
    return Lattice{origin, static_cast<Word>(step >> 64), static_cast<Word>(step)};
  }
  return std::nullopt;
}

void to_points(Lattice lattice, std::span<Word> values, Word* offsets) {
  const double per_unit = 1 / (static_cast<double>(lattice.step) +
                               0x1p-64 * static_cast<double>(lattice.step_fraction));
  for (Word& value : values) {
    const double steps = static_cast<double>(as_signed(value - lattice.origin)) * per_unit;
    const auto number = static_cast<std::int64_t>(steps + std::copysign(0.5, steps));
    *offsets++ = value - point(lattice, number);
    value = number;
  }
}

void from_points(Lattice lattice, std::span<Word> values, const Word* offsets) {
  for (Word& value : values) value = point(lattice, value) + *offsets++;
}

}  // namespace tarn::codec
