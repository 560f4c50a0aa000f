#include "caller/dynamic/reductions/reducers.hpp"

#include "caller/dynamic/loops.hpp"

namespace tarn::dynamic {

ElementType result_type(Reduction reduction, ElementType type) {
  if (reduction == Reduction::kMean) return ElementType::float64;
  if (reduction == Reduction::kCount) return ElementType::int64;
  return with_element_type(type, []<class T>(T) { return element_type_of<Widest<T>>; });
}

void reduce_axes(const Array& array, Reduction reduction, const std::vector<int>& axes,
                 std::span<std::byte> results) {
  switch (reduction) {
    case Reduction::kSum:
      return sum_along(array, axes, results);
    case Reduction::kMean:
      return mean_along(array, axes, results);
    case Reduction::kMin:
      return min_along(array, axes, results);
    case Reduction::kMax:
      return max_along(array, axes, results);
    case Reduction::kCount:
      return count_along(array, axes, results);
  }
}

}  // namespace tarn::dynamic
