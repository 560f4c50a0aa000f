// Vector loops that sum exactly those values of a run whose exponents are close together.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tarn::exact {

// A run's length is a multiple of kRunStep, up to kMaxRun, at which sums still fit in 64 bits.
inline constexpr std::size_t kRunStep = 32;
inline constexpr std::size_t kMaxRun = 1024;

// A window holds the exponent fields from `top - kWindowDepth` to `top`.
inline constexpr int kWindowDepth = 52;

// The exponent fields of a run's nonzero values. If all the values are zero, `highest` is 0, and
// otherwise at least 1. `lowest` is at least 1, and may be one too low.
struct FieldRange {
  int lowest = 0;
  int highest = 0;
};

// `high` counts the last place of a value at the window's top, and `low` that of one at its bottom.
struct WindowSum {
  std::int64_t high = 0;
  std::int64_t low = 0;
};

// Values whose fields lie within this depth of `top` can be split by floating-point additions that
// are exact in every rounding mode, unless they are very small or very large.
inline constexpr int kSplitDepth = 46;

// Their sum, in units of 2^high_exponent and 2^low_exponent.
struct SplitSum {
  std::int64_t high = 0;
  std::int64_t low = 0;
  int high_exponent = 0;
  int low_exponent = 0;
};

// Several times as quick as sum_window(). All values must be zeros, or normal and within that depth
// below 2^(exponent + 1), where `exponent` is from -900 to 900.
SplitSum split_sum(const double* values, std::size_t count, int exponent);
SplitSum split_sum(const float* values, std::size_t count, int exponent);

FieldRange field_range(const double* values, std::size_t count);
FieldRange field_range(const float* values, std::size_t count);

// The values must be finite. Those outside the window are left out.
WindowSum sum_window(const double* values, std::size_t count, int top);
WindowSum sum_window(const float* values, std::size_t count, int top);

}  // namespace tarn::exact
