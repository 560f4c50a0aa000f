// Vector loops that sum, as integers, those values of a run whose exponents are close together.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tarn::exact {

// A run's length is a multiple of kRunStep, up to kMaxRun, at which sums still fit in 64 bits.
inline constexpr std::size_t kRunStep = 32;
inline constexpr std::size_t kMaxRun = 1024;

// A window holds the exponent fields from `top - kWindowDepth` to `top`.
inline constexpr int kWindowDepth = 52;

// The exponent fields of a run's nonzero values, counting a subnormal's as 1. If all the values are
// zero, `highest` is 0.
struct FieldRange {
  int lowest = 0;
  int highest = 0;
};

// `high` counts the last place of a value at the window's top, and `low` that of one at its bottom.
struct WindowSum {
  std::int64_t high = 0;
  std::int64_t low = 0;
};

FieldRange field_range(const double* values, std::size_t count);
FieldRange field_range(const float* values, std::size_t count);

// The values must be finite. Those outside the window are left out.
WindowSum sum_window(const double* values, std::size_t count, int top);
WindowSum sum_window(const float* values, std::size_t count, int top);

}  // namespace tarn::exact
