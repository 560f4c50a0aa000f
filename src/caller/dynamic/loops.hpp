// Ready-made loops, for callers that have no compiled bodies of their own.
#pragma once

#include "caller/dynamic/array.hpp"

namespace tarn {
struct Statistics;
}

namespace tarn::dynamic {

Statistics statistics(const Array& any);

// Each skips NaN, as the reducers nansum, nanmean and so on do.
enum class Reduction : std::uint8_t { kSum, kMean, kMin, kMax, kCount };

// Float64 for a mean, int64 for a count, and otherwise the widest type of the elements' kind.
ElementType result_type(Reduction reduction, ElementType type);

// Reduces the given axes. `results` takes one value for each index of the others.
void reduce_axes(const Array& array, Reduction reduction, const std::vector<int>& axes,
                 std::span<std::byte> results);

// In these, a place is an element's position in row-major order, and has one of `values`.
void gather(const Array& array, const std::vector<Index>& places, std::span<std::byte> values);
// If a place is given twice, its later value wins.
void scatter(const Array& array, const std::vector<Index>& places,
             std::span<const std::byte> values);

// Sets every element of a region to one value.
void fill(const Array& array, const Region& region, std::span<const std::byte> value);

}  // namespace tarn::dynamic
