#include "caller/dynamic/reductions/reduce_with.hpp"

namespace tarn::dynamic {

void mean_along(const Array& array, const std::vector<int>& axes, std::span<std::byte> results) {
  with_element_type(array.type(),
                    [&]<class T>(T) { reduce_with<T>(array, nanmean, axes, results); });
}

}  // namespace tarn::dynamic
