// Boxes whose rank is known only at run time.
#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "base/wire.hpp"
#include "tarn/types.hpp"

namespace tarn::dynamic {

// An index, or a list of extents.
using Shape = std::vector<Index>;

struct Region {
  Shape first;
  Shape extents;
  TARN_FIELDS(first, extents)
};

inline Region whole(const Shape& extents) { return {Shape(extents.size()), extents}; }

// The product of the extents. Throws if one is negative, or their bytes could overflow.
Index count_of(const Shape& extents);

Region intersection(const Region& a, const Region& b);

// How many elements apart neighbours are along each axis, in row-major order.
Shape strides_of(const Shape& extents);

// Visits, in row-major order, the cells of a regular grid that meet `region`. A cell comes whole,
// with its position in the grid.
void for_each_cell(const Region& region, const Shape& cell_extents,
                   const std::function<void(const Shape& position, const Region& cell)>& visit);

// Copies the elements that two regions share. The target is row-major. A stride of 0 repeats one
// element along that axis.
void copy_shared(const std::byte* source, const Region& source_region, const Shape& source_strides,
                 std::byte* target, const Region& target_region, std::size_t element_size);

}  // namespace tarn::dynamic
