#include <cstring>

#include "dynamic/loops.hpp"
#include "tarn/reduce.hpp"

namespace tarn::dynamic {
namespace {

template <class T>
using Widest = std::conditional_t<std::is_floating_point_v<T>, double,
                                  std::conditional_t<std::is_signed_v<T>, Index, std::uint64_t>>;

template <class T, class Reducer>
void reduce_with(const Array& array, const Reducer& reducer, const std::vector<int>& axes,
                 std::span<std::byte> results) {
  const auto source = array.as<T>();
  const auto read = [=](Index i, Index j, Index k, Index l) {
    return static_cast<Widest<T>>(static_cast<T>(source(i, j, k, l)));
  };
  using Result = decltype(reduce(source.domain(), reducer, read));
  // Each block of results takes one column of the source's blocks, so none is fetched twice.
  Shape extents = array.extents();
  Shape block = array.block();
  Shape reduced(extents.size(), 1);
  for (const int axis : axes) {
    std::swap(extents.at(axis), reduced.at(axis));
    block[axis] = 1;
  }
  if (results.size() != count_of(extents) * sizeof(Result))
    throw Error("a reduction was given the wrong amount of space for its results");
  if (results.empty()) return;
  if (count_of(extents) == 1) {
    const Result result = reduce(source.domain(), reducer, read);
    std::memcpy(results.data(), &result, sizeof result);
    return;
  }

  const PendingName name;
  const auto temporary =
      Array::create(name.text(), element_type_of<Result>, extents, {}, Distribution::block, block);
  const auto into = temporary.template as<Result>();
  forall(into.domain(), [=, count = widened(reduced, 1)](Index i, Index j, Index k, Index l) {
    into(i, j, k, l) = detail::reduce_serially<kMaxRank>(
        {.first = {i, j, k, l}, .count = count}, reducer,
        [&](const Point<kMaxRank>& index) { return std::apply(read, index); });
  });
  temporary.get(whole(extents), results);
}

}  // namespace

ElementType result_type(Reduction reduction, ElementType type) {
  if (reduction == Reduction::kMean) return ElementType::float64;
  if (reduction == Reduction::kCount) return ElementType::int64;
  return with_element_type(type, []<class T>(T) { return element_type_of<Widest<T>>; });
}

void reduce_axes(const Array& array, Reduction reduction, const std::vector<int>& axes,
                 std::span<std::byte> results) {
  with_element_type(array.type(), [&]<class T>(T) {
    switch (reduction) {
      case Reduction::kSum:
        return reduce_with<T>(array, nansum, axes, results);
      case Reduction::kMean:
        return reduce_with<T>(array, nanmean, axes, results);
      case Reduction::kMin:
        return reduce_with<T>(array, nanmin, axes, results);
      case Reduction::kMax:
        return reduce_with<T>(array, nanmax, axes, results);
      case Reduction::kCount:
        return reduce_with<T>(array, nancount, axes, results);
    }
  });
}

}  // namespace tarn::dynamic
