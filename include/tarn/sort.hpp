// Sorting.
#pragma once

#include "tarn/detail/portions.hpp"

namespace tarn {
namespace detail {

inline constexpr std::size_t kMostSortedArrays = 16;

struct SortKeys {
  template <class T>
  // NOLINTNEXTLINE(google-explicit-constructor): the conversion is what notes the line.
  SortKeys(const Array<T, 1>& keys, const char* file = __builtin_FILE(),
           int line = __builtin_LINE())
      : operand(Operand::of(keys, true, false)), type(element_type_of<T>), source{file, line} {}

  SortKeys(const Operand& operand, ElementType type, SourceLine source)
      : operand(operand), type(type), source(source) {}

  Operand operand;
  ElementType type;
  SourceLine source;
};

void sort(const SortKeys& keys, const std::vector<Operand>& values);
// Sorts each line of the keys. If `positions` is another array, it is given the place along the
// axis that each sorted key came from.
void sort_along(Cutting cutting, int axis, Slot keys, Slot positions);

}  // namespace detail

// Puts the keys in rising order, in place, and moves the elements of each array of values with
// them. All have one axis, and the same length. Equal keys keep their order. As in NumPy, -0 equals
// +0, and NaNs come last. It is saved whole or not at all, as a loop is.
template <class... Values>
void sort(const detail::SortKeys& keys, const Array<Values, 1>&... values) {
  static_assert(
      sizeof...(Values) < detail::kMostSortedArrays,
      "sort takes up to 15 arrays of values. Sort positions, and gather the rest by them");
  detail::sort(keys, {detail::Operand::of(values, true, false)...});
}

}  // namespace tarn
