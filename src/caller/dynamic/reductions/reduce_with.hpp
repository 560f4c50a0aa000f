// One reduction along axes, for one type of element and one reducer.
#pragma once

#include <cstring>
#include <numeric>

#include "caller/dynamic/reductions/reducers.hpp"
#include "tarn/reduce.hpp"

namespace tarn::dynamic {

template <class T, class Reducer>
void reduce_with(const Array& array, const Reducer& reducer, const std::vector<int>& axes,
                 std::span<std::byte> results) {
  const auto source = array.as<T>();
  const auto read = [=](Index i, Index j, Index k, Index l) {
    return static_cast<Widest<T>>(static_cast<T>(source(i, j, k, l)));
  };
  using Result = decltype(reduce(source.domain(), reducer, read));
  std::vector<int> reduced(kMaxRank - array.rank());
  std::iota(reduced.begin(), reduced.end(), 0);
  Shape kept;
  for (int axis = 0; axis < array.rank(); ++axis) {
    if (std::ranges::count(axes, axis) > 0) {
      reduced.push_back(kMaxRank - array.rank() + axis);
    } else {
      kept.push_back(array.extents()[axis]);
    }
  }
  if (results.size() != count_of(kept) * sizeof(Result))
    throw Error("a reduction was given the wrong amount of space for its results");
  if (results.empty()) return;
  if (count_of(kept) == 1) {
    const Result result = reduce(source.domain(), reducer, read);
    std::memcpy(results.data(), &result, sizeof result);
    return;
  }

  const PendingName name;
  const auto into = Array::create(name.text(), element_type_of<Result>, kept).template as<Result>();
  detail::AnyDomain of_results = into.domain().erased();
  of_results.rank = static_cast<int>(kept.size());
  detail::reduce_along<Result, kMaxRank>(source.domain(), reduced, into.slot(), of_results, reducer,
                                         read);
  detail::get(into.slot(), {{}, into.domain().extents()}, results);
}

}  // namespace tarn::dynamic
