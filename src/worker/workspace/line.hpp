// Neighbouring elements along one axis of an array, and where they lie in its blocks.
#pragma once

#include <algorithm>
#include <cstring>

#include "worker/workspace/array.hpp"

namespace tarn::workspace {

struct Line {
  Point4 first{};
  int axis = kMaxRank - 1;
  Index count = 0;
};

// Calls `visit(line)` for lines that make up a box, in row-major order. They are as long as can be.
template <class Visit>
void for_each_line(const layout::Region& box, Visit visit) {
  int axis = kMaxRank - 1;
  while (axis > 0 && box.extents[axis] == 1) --axis;
  Point4 end = box.extents;
  end[axis] = std::min<Index>(end[axis], 1);
  const Point4& first = box.first;
  for (Index i = 0; i < end[0]; ++i)
    for (Index j = 0; j < end[1]; ++j)
      for (Index k = 0; k < end[2]; ++k)
        if (end[3] > 0)
          visit(
              Line{{first[0] + i, first[1] + j, first[2] + k, first[3]}, axis, box.extents[axis]});
}

// Calls `visit(place, stride, count)` for each part of the line that lies in one block, in order.
template <class Visit>
void for_each_part(const layout::Layout& layout, Line line, Visit visit) {
  if (layout.is_cyclic()) {
    for (; line.count > 0; --line.count, ++line.first[line.axis])
      visit(layout.place_of(line.first), 1U, 1U);
    return;
  }
  const detail::Axis& axis = layout.axes()[line.axis];
  const Index side = layout.spec().block[line.axis];
  const Index along = line.first[line.axis];
  Index skipped = along - static_cast<Index>(axis.block_extent.divide(along)) * side;
  for (Place place = layout.place_of(line.first); line.count > 0; skipped = 0) {
    const Index count = std::min(line.count, side - skipped);
    visit(place, axis.element_stride, static_cast<std::uint32_t>(count));
    line.count -= count;
    place.block += axis.block_stride;
    place.offset -= skipped * axis.element_stride;
  }
}

// Copies `count` of the array's elements. The strides are in elements.
inline void copy_elements(const OpenArray& array, const std::byte* from, std::size_t from_stride,
                          std::byte* to, std::size_t to_stride, std::size_t count) {
  array.with_size([&](auto size) {
    if (from_stride == 1 && to_stride == 1 && count > 1) {
      std::memcpy(to, from, count * size);
      return;
    }
    for (std::size_t k = 0; k < count; ++k)
      std::memcpy(to + k * to_stride * size, from + k * from_stride * size, size);
  });
}

}  // namespace tarn::workspace
