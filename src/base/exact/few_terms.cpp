// Sums of a few terms. Most are exactly the sum of two doubles, which the processor can find and
// round. The others, and any that its modes could affect, go to ExactSum.
#include <cmath>
#include <optional>

#include "base/exact/terms.hpp"
#include "tarn/detail/exact_sum.hpp"

namespace tarn::detail {
namespace {

constexpr std::size_t kMaxTerms = 32;
// Sums of terms that are at least this large, and their errors, are never subnormal.
constexpr double kLeastTerm = 0x1p-900;

struct Pair {
  double high = 0;
  double low = 0;
};

// Knuth's error-free sum: `low` is what rounding took from `high`. It is NaN after an overflow.
Pair two_sum(double a, double b) {
  const double sum = a + b;
  const double b_part = sum - a;
  return {sum, (a - (sum - b_part)) + (b - b_part)};
}

bool rounds_to_nearest() {
  static const volatile double kTiny = 0x1p-80;
  return 1 + kTiny == 1 - kTiny;
}

// Doubling drops the sign, and taking one off sends zeros to the far end.
std::uint64_t size_order(double value) { return 2 * std::bit_cast<std::uint64_t>(value) - 1; }

// The exact sum, with `high` its nearest double.
[[gnu::always_inline]] inline std::optional<Pair> sum_as_pair(const double* terms,
                                                              std::size_t count) {
  if (count == 0 || count > kMaxTerms || !rounds_to_nearest()) return std::nullopt;
  Pair sum{terms[0]};
  double lost = 0;
  std::uint64_t smallest = size_order(terms[0]);
  for (std::size_t i = 1; i < count; ++i) {
    const Pair upper = two_sum(sum.high, terms[i]);
    const Pair lower = two_sum(sum.low, upper.low);
    sum = {upper.high, lower.high};
    lost += std::abs(lower.low);
    smallest = std::min(smallest, size_order(terms[i]));
  }
  Pair result = two_sum(sum.high, sum.low);
  if (lost != 0 || smallest < size_order(kLeastTerm) || !std::isfinite(result.low)) {
    return std::nullopt;
  }
  // Adding a `low` of +0 has turned a sum of -0 into +0.
  if (result.high == 0 && sum.high == 0) result.high = sum.high;
  return result;
}

ExactSum sum_of(const double* terms, std::size_t count) {
  ExactSum sum;
  sum.add(terms, count);
  return sum;
}

}  // namespace

double exact_sum(const double* terms, std::size_t count) {
  const std::optional<Pair> sum = sum_as_pair(terms, count);
  return sum ? sum->high : sum_of(terms, count).to_double();
}

float exact_sum_to_float(const double* terms, std::size_t count) {
  const std::optional<Pair> sum = sum_as_pair(terms, count);
  if (!sum || (sum->high != 0 && std::abs(sum->high) < std::numeric_limits<float>::min())) {
    return sum_of(terms, count).to_float();
  }
  // Rounding to an odd double first makes the second rounding right.
  auto bits = std::bit_cast<std::uint64_t>(sum->high);
  if (sum->low != 0) {
    bits = (bits - (exact::is_negative(sum->low) != exact::is_negative(sum->high) ? 1 : 0)) | 1;
  }
  return static_cast<float>(std::bit_cast<double>(bits));
}

}  // namespace tarn::detail
