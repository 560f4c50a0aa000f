// Arithmetic for the float increments of a step's closure, each of which is rounded in turn.
#pragma once

#include <cmath>

#include "worker/workspace/increments.hpp"

namespace tarn::loops {

// As in C++, a float's sum with a double is a double at first.
inline detail::Bits add_in_turn(ElementType type, detail::Bits value,
                                std::span<const detail::Bits> terms) {
  for (const detail::Bits& term : terms) {
    value = workspace::add_terms(ElementType::float64, workspace::term_of(type, value), {&term, 1});
    if (type == ElementType::float32)
      value = workspace::add_terms(type, detail::to_bits(-0.0F), {&value, 1});
  }
  return value;
}

// In the thread's own floating-point modes.
inline detail::Bits add_as_is(ElementType type, detail::Bits value, detail::Bits increment) {
  using detail::from_bits;
  return type == ElementType::float32
             ? detail::to_bits(from_bits<float>(value) + from_bits<float>(increment))
             : detail::to_bits(from_bits<double>(value) + from_bits<double>(increment));
}

// Lists terms whose exact sum with `before` is `after`, which came of adding to it.
inline void add_difference(ElementType type, detail::Bits before, detail::Bits after,
                           std::uint32_t offset, workspace::TermList& list) {
  const auto old = detail::from_bits<double>(workspace::term_of(type, before));
  // An infinity can't be cancelled, and needn't be. Cancelling -0 would lose its sign.
  const double cancelling = std::isfinite(old) && old != 0 ? -old : -0.0;
  list.offsets.insert(list.offsets.end(), 2, offset);
  list.terms.push_back(detail::to_bits(cancelling));
  list.terms.push_back(workspace::term_of(type, after));
}

}  // namespace tarn::loops
