// Exact arithmetic on increments, whatever the thread's rounding and flush-to-zero modes.
//
// A *term* is an increment as it is summed: an integer's bits, or for both float types a double's.
// Every NaN is the positive quiet one. That leaves negative NaNs to stand for multiples of 2^1023,
// so that a few terms can hold a sum that is beyond the range of doubles.
//
// A *limit* is the value of a lower_to() or raise_to(). It travels as a term too, with a *tag* in
// its element's offset. Of two limits with one tag the greater is the tighter, and 0 is none.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>

#include "worker/workspace/array.hpp"

namespace tarn::workspace {

inline bool is_float(ElementType type) { return type >= ElementType::float32; }

inline constexpr std::uint32_t kLowering = codec::kMaxBlockElements, kRaising = 2 * kLowering;
inline constexpr std::uint32_t kTags = kLowering | kRaising;
inline std::uint32_t tag_of(detail::Write::Kind kind) {
  using enum detail::Write::Kind;
  return kind < kLower ? 0 : kind == kLower ? kLowering : kRaising;
}
Bits limit_of(ElementType type, std::uint32_t tag, Bits value);
Bits with_limit(ElementType type, Bits value, std::uint32_t tag, Bits limit);

Bits float_term_of(ElementType type, Bits value);
inline Bits term_of(ElementType type, Bits value) {
  return is_float(type) ? float_term_of(type, value) : value;
}
inline Bits term_of(ElementType type, const detail::Write& increment) {
  if (const std::uint32_t tag = tag_of(increment.kind)) return limit_of(type, tag, increment.bits);
  return term_of(
      increment.kind == detail::Write::Kind::kWideIncrement ? ElementType::float64 : type,
      increment.bits);
}

// The element that results from adding terms to one, rounded to nearest.
Bits add_terms(ElementType type, Bits value, std::span<const Bits> terms);

// The terms for one element. Adding one keeps their number small.
using Terms = absl::InlinedVector<Bits, 1>;
void merge_term(ElementType type, Terms& terms, Bits term);

// These are for floats.

// Terms with the same sum, and no more than about 45.
Terms condensed(std::span<const Bits> terms);
// Adds a term to the sum of two others. Returns what they can't hold, or else 0.
Bits add_to_pair(Bits& high, Bits& low, Bits term);

// Adds to `sum`, and returns what rounding has dropped. It needs the default modes.
template <class Doubles>
[[gnu::always_inline]] inline Doubles add_with_rest(Doubles& sum, Doubles term) {
  const Doubles old = std::exchange(sum, sum + term);
  const Doubles from_term = sum - old;
  return (old - (sum - from_term)) + (term - from_term);
}

// The usual case of add_to_pair(), for the default modes. False if it has done nothing.
inline bool add_quickly(Bits& high, Bits& low, Bits term) {
  if (std::max({high << 1, low << 1, term << 1}) > std::bit_cast<Bits>(0x1p1000) << 1) return false;
  auto upper = std::bit_cast<double>(high), lower = std::bit_cast<double>(low);
  if (add_with_rest(lower, add_with_rest(upper, std::bit_cast<double>(term))) != 0) return false;
  high = std::bit_cast<Bits>(upper);
  low = std::bit_cast<Bits>(lower);
  return true;
}

}  // namespace tarn::workspace
