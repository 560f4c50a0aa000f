// Arrays that grow along their first axis.
#pragma once

#include <functional>
#include <string>

#include "tarn/array.hpp"

namespace tarn {
namespace detail {

using Fill = std::function<void(const AnyArray& longer, Index first)>;

AnyArray extend(const std::string& name, ElementType type, int rank, Index count, const Fill& fill);

template <class T, int Rank, class Function>
Fill erased_fill(const Function& fill) {
  return [&fill](const AnyArray& longer, Index first) { fill(Array<T, Rank>(longer), first); };
}

}  // namespace detail

// Adds `count` indices to the first axis of an array that was made over a growing() domain, and
// returns a handle on the longer array. `fill(longer, first)` runs as a step, to write the new
// part, which starts at index `first` and holds zeros. The new part and all else that it writes are
// saved together or not at all. Only the calling thread, and its loops, may use `longer` until
// then.
//
// This program's earlier handles on the array throw from then on. Only its owner and the operator
// may extend it, and not in a step. Throws Conflict if another program extended it first. An
// array that has coordinates needs the form in <tarn/files.hpp>.
template <ElementValue T, int Rank, std::invocable<const Array<T, Rank>&, Index> Function>
Array<T, Rank> extend(const std::string& name, Index count, const Function& fill) {
  return Array<T, Rank>(
      detail::extend(name, element_type_of<T>, Rank, count, detail::erased_fill<T, Rank>(fill)));
}

}  // namespace tarn
