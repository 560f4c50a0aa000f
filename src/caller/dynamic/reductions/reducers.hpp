// Reductions along axes, by reducer. Each has a file of its own, so that they compile side by side.
#pragma once

#include "caller/dynamic/array.hpp"

namespace tarn::dynamic {

template <class T>
using Widest = std::conditional_t<std::is_floating_point_v<T>, double,
                                  std::conditional_t<std::is_signed_v<T>, Index, std::uint64_t>>;

void sum_along(const Array& array, const std::vector<int>& axes, std::span<std::byte> results);
void mean_along(const Array& array, const std::vector<int>& axes, std::span<std::byte> results);
void min_along(const Array& array, const std::vector<int>& axes, std::span<std::byte> results);
void max_along(const Array& array, const std::vector<int>& axes, std::span<std::byte> results);
void count_along(const Array& array, const std::vector<int>& axes, std::span<std::byte> results);

}  // namespace tarn::dynamic
