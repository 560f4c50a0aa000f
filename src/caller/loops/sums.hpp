// Arithmetic for the float increments of a step's closure, each of which is rounded in turn.
#pragma once

#include <cmath>

#include "base/exact/modes.hpp"
#include "base/exact/own_arithmetic.hpp"
#include "worker/workspace/increments.hpp"

namespace tarn::loops {

// A double, and the modes in which it is added.
struct TermInTurn {
  detail::Bits bits = 0;
  exact::Modes modes = exact::Modes::kDefault;
  bool is_long = false;  // It is a long double, which is `rest` more than that.
  double rest = 0;
};

// As in C++, a float's sum with a double is a double at first.
inline detail::Bits add_in_turn(ElementType type, detail::Bits value, const TermInTurn& term) {
  const bool is_narrow = type == ElementType::float32;
  if (term.modes == exact::Modes::kDefault && !term.is_long) {
    value = workspace::add_terms(ElementType::float64, workspace::term_of(type, value),
                                 {&term.bits, 1});
    return is_narrow ? workspace::add_terms(type, detail::to_bits(-0.0F), {&value, 1}) : value;
  }
  const exact::OwnArithmetic own_arithmetic;
  exact::set_modes(term.modes);
  const volatile detail::Bits old = value;  // So that the arithmetic stays between those calls.
  const double before = is_narrow ? detail::from_bits<float>(old) : detail::from_bits<double>(old);
  const auto add = [&](auto increment) {
    return is_narrow ? detail::to_bits(static_cast<float>(before + increment))
                     : detail::to_bits(static_cast<double>(before + increment));
  };
  const auto most = detail::from_bits<double>(term.bits);
  const volatile detail::Bits result =
      term.is_long ? add(static_cast<long double>(most) + term.rest) : add(most);
  return result;
}

inline detail::Bits add_in_turn(ElementType type, detail::Bits value,
                                std::span<const TermInTurn> terms) {
  for (const TermInTurn& term : terms) value = add_in_turn(type, value, term);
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
