// Floats as integers times powers of two. Nothing here uses floating-point arithmetic, so a
// program's rounding and flush-to-zero modes have no effect.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <type_traits>

namespace tarn::exact {

using Uint128 = __uint128_t;

template <class Float>
struct Format {
  using Bits = std::conditional_t<sizeof(Float) == 8, std::uint64_t, std::uint32_t>;
  static constexpr int kSignBit = 8 * sizeof(Float) - 1;
  static constexpr int kFractionBits = std::numeric_limits<Float>::digits - 1;
  static constexpr Bits kFractionMask = (Bits{1} << kFractionBits) - 1;
  // The exponent field of infinities and NaNs.
  static constexpr int kSpecialField = (1 << (kSignBit - kFractionBits)) - 1;
  // A finite value is its significand times 2^(max(field, 1) - kBias).
  static constexpr int kBias = kSpecialField / 2 + kFractionBits;
};

// A finite value: significand * 2^exponent.
struct Term {
  std::int64_t significand = 0;
  int exponent = 0;
};

template <class Float>
int exponent_field(Float value) {
  using F = Format<Float>;
  return static_cast<int>(std::bit_cast<typename F::Bits>(value) >> F::kFractionBits) &
         F::kSpecialField;
}

template <class Float>
bool is_negative(Float value) {
  return (std::bit_cast<typename Format<Float>::Bits>(value) >> Format<Float>::kSignBit) != 0;
}

template <class Float>
Term term_of(Float value) {
  using F = Format<Float>;
  const int field = exponent_field(value);
  const auto size =
      static_cast<std::int64_t>(std::bit_cast<typename F::Bits>(value) & F::kFractionMask) |
      std::int64_t{field != 0} << F::kFractionBits;
  const std::int64_t sign = -std::int64_t{is_negative(value)};
  return {(size ^ sign) - sign, std::max(field, 1) - F::kBias};
}

// The float nearest to size * 2^exponent, negated if asked. `size` is from 1 to 2^127 - 1.
template <class Float>
Float nearest(bool negative, Uint128 size, int exponent) {
  using F = Format<Float>;
  const auto upper = static_cast<std::uint64_t>(size >> 64);
  const int zeros = upper != 0 ? std::countl_zero(upper)
                               : 64 + std::countl_zero(static_cast<std::uint64_t>(size));
  // 63 leading bits are enough, if the last one records whether anything follows.
  size <<= zeros - 1;
  const std::uint64_t leading =
      static_cast<std::uint64_t>(size >> 64) | std::uint64_t{static_cast<std::uint64_t>(size) != 0};
  const int field = exponent + 127 - zeros - F::kFractionBits + F::kBias;
  const int dropped = 62 - F::kFractionBits + std::max(1 - field, 0);

  std::uint64_t bits = 0;
  if (field >= F::kSpecialField) {
    bits = std::uint64_t{F::kSpecialField} << F::kFractionBits;
  } else if (dropped < 64) {
    const std::uint64_t below_half = (std::uint64_t{1} << (dropped - 1)) - 1;
    const std::uint64_t kept = (leading + below_half + (leading >> dropped & 1)) >> dropped;
    // The leading bit of `kept`, and any carry out of it, add to the exponent field.
    bits = (static_cast<std::uint64_t>(std::max(field, 1) - 1) << F::kFractionBits) + kept;
  }
  bits |= std::uint64_t{negative} << F::kSignBit;
  return std::bit_cast<Float>(static_cast<typename F::Bits>(bits));
}

}  // namespace tarn::exact
