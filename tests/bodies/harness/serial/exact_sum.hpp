// An exact sum that shares nothing with Tarn's.
#pragma once

#include "../common.hpp"

namespace serial {

// Adds in fixed point, with digits of 32 bits that start below the least subnormal.
template <std::floating_point T, class Term>
T exact_sum(const std::vector<Term>& terms) {
  constexpr int kLowest = -1152;
  std::array<__int128_t, 72> digits{};
  T special = 0;
  bool all_minus_zero = !terms.empty();
  for (const f64 term : terms) {
    all_minus_zero &= term == 0 && std::signbit(term);
    if (!std::isfinite(term)) {
      special += term;
      continue;
    }
    int exponent = 0;
    const auto mantissa = static_cast<i64>(std::ldexp(std::frexp(term, &exponent), 53));
    const int place = exponent - 53 - kLowest;
    digits.at(place / 32) += static_cast<__int128_t>(mantissa) << place % 32;
  }
  if (special != 0) return special;
  if (all_minus_zero) return -T{0};

  const auto carry = [&] {
    for (std::size_t k = 0; k + 1 < digits.size(); ++k) {
      digits[k + 1] += digits[k] >> 32;
      digits[k] &= 0xffffffff;
    }
  };
  carry();
  const bool negative = digits.back() < 0;
  if (negative) std::ranges::transform(digits, digits.begin(), std::negate{});
  carry();

  // The top 64 bits, made odd if any below are set, round as the whole number would.
  __uint128_t top = 0;
  int place = digits.size() * 32;
  bool inexact = false;
  for (int k = digits.size() - 1; k >= 0; --k) {
    if (top >> 64 != 0) {
      inexact |= digits[k] != 0;
    } else {
      top = top << 32 | digits[k];
      place -= 32;
    }
  }
  for (; top >> 64 != 0; top >>= 1, ++place) inexact |= (top & 1) != 0;
  const long double sum = std::ldexp(static_cast<long double>(top | inexact), place + kLowest);
  return static_cast<T>(negative ? -sum : sum);
}

// Integers wrap at 64 bits.
template <std::integral T>
auto exact_sum(const std::vector<T>& terms) {
  using Wide = std::conditional_t<std::is_signed_v<T>, i64, u64>;
  return static_cast<Wide>(std::accumulate(terms.begin(), terms.end(), u64{0}));
}

}  // namespace serial
