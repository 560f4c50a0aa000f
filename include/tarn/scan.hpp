// Running totals along an axis.
#pragma once

#include <functional>

#include "tarn/lines.hpp"

namespace tarn {
namespace detail {

// A longer line is taken in stretches of this length.
inline constexpr Index kScanStretch = Index{1} << 17;

// Throws unless their extents are equal.
void expect_same_extents(const Cutting& cutting, const Operand& one, const Operand& other);

// Integers wrap, as they do in an array's own +=.
struct Add {
  template <class T>
  T operator()(T total, T term) const {
    if constexpr (std::is_integral_v<T>) {
      return static_cast<T>(static_cast<std::uint64_t>(total) + static_cast<std::uint64_t>(term));
    } else {
      return total + term;
    }
  }
};

// The first loop over long lines. It goes along each, and stores the total at every stretch's end.
template <class T, class U, int Rank, class Operator>
void store_ends(Cutting cutting, int axis, const Array<T, Rank>& from, const Array<U, Rank>& into,
                const Operator& op) {
  cutting.sides[axis] = kWhole;
  const int own_axis = axis - (kMaxRank - Rank);
  for_portions<Rank, 1>(cutting, {Operand::of(from, false, false)}, [=](const Share<Rank>& share) {
    const Portion& line = share.portions[0];
    Box<Rank> box{narrow<Rank>(line.first), narrow<Rank>(line.extents)};
    box.extents[own_axis] = kScanStretch;
    std::vector<T> terms(kScanStretch);
    std::vector<U> ends;
    for (Index& first = box.first[own_axis]; first + kScanStretch <= line.size();
         first += kScanStretch) {
      from.get(box, terms);
      U total = static_cast<U>(terms[0]);
      if (first > 0) total = static_cast<U>(op(ends.back(), total));
      for (Index k = 1; k < kScanStretch; ++k)
        total = static_cast<U>(op(total, static_cast<U>(terms[k])));
      ends.push_back(total);
    }
    box.first[own_axis] = -1;
    for (const U total : ends) {
      box.first[own_axis] += kScanStretch;
      into[box.first] = total;
    }
  });
}

// A tile is a stretch of some lines that lie side by side.
template <class T, class U, int Rank, class Operator>
void scan(Cutting cutting, int axis, const Array<T, Rank>& from, const Array<U, Rank>& into,
          const Operator& op) {
  check_captures<Operator>();
  static_assert(std::is_invocable_r_v<U, const Operator&, U, U>,
                "the operator of a scan takes the total so far and the next value, and returns "
                "the new total");
  std::vector operands{Operand::of(from, true, false), Operand::of(into, false, true)};
  expect_same_extents(cutting, operands[0], operands[1]);
  const Index length = operands[0].extents[axis];
  const bool is_long = length > kScanStretch;
  const auto work = [=](const Share<Rank>& share) {
    const Portion& tile = share.portions[1];
    const std::span terms = share.portions[0].template as<const T>();
    const std::span totals = tile.as<U>();
    const std::size_t width = totals.size() / tile.extents[axis];
    const auto stored = [&](Index place) -> U {
      Point4 index = tile.first;
      index[axis] += place;
      return into[narrow<Rank>(index)];
    };
    for (std::size_t k = 0; k < width; ++k) totals[k] = static_cast<U>(terms[k]);
    if (tile.first[axis] > 0) totals[0] = static_cast<U>(op(stored(-1), totals[0]));
    // In place, the first loop has put that total where its term was.
    const bool has_stored_end = is_long && totals.size() == kScanStretch;
    for (std::size_t k = width, end = totals.size() - (has_stored_end ? 1 : 0); k < end; ++k)
      totals[k] = static_cast<U>(op(totals[k - width], static_cast<U>(terms[k])));
    if (has_stored_end) totals.back() = stored(kScanStretch - 1);
  };
  if (is_long) {
    return run_parts(cutting.verb, cutting.source, [&] {
      store_ends(cutting, axis, from, into, op);
      cutting.sides[axis] = kScanStretch;
      for_portions<Rank, 2>(cutting, operands, work);
    });
  }
  if (length == 0) return;
  Index& width = cutting.sides.back() = from.domain().erased().block.back();
  while (width * length > kScanStretch) width = (width + 1) / 2;
  cutting.sides[axis] = kWhole;
  for_portions<Rank, 2>(cutting, operands, work);
}

}  // namespace detail

// Gives each element of `into` the total of `from` along the axis, up to and including that place.
// The two have equal extents, and may be the same array. In other ways it is a forall.
//
// Each value is converted to the type of `into`, and then `total = op(total, value)` is taken in
// order. So the result has the bits of a plain loop, or of NumPy's cumsum, and `op` need not be
// associative. Lines run side by side, but one thread reads all of each.
template <class T, class U, int Rank, class Operator = detail::Add>
void scan(const detail::AlongAxis& axis, const Array<T, Rank>& from, const Array<U, Rank>& into,
          Operator op = {}) {
  detail::scan({"scan", axis.source, Rank}, axis.among_four(Rank), from, into, op);
}

}  // namespace tarn
