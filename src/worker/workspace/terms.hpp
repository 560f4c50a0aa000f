// Exact arithmetic on increments, whatever the thread's rounding and flush-to-zero modes.
//
// A *term* is an increment as it is summed: an integer's bits, or for both float types a double's.
// Every NaN is the positive quiet one. That leaves negative NaNs to stand for multiples of 2^1023,
// so that a few terms can hold a sum that is beyond the range of doubles.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "worker/workspace/array.hpp"

namespace tarn::workspace {

inline bool is_float(ElementType type) { return type >= ElementType::float32; }

Bits float_term_of(ElementType type, Bits value);
inline Bits term_of(ElementType type, Bits value) {
  return is_float(type) ? float_term_of(type, value) : value;
}
inline Bits term_of(ElementType type, const detail::Write& increment) {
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

}  // namespace tarn::workspace
