#include "caller/dynamic/shape.hpp"

#include <algorithm>
#include <cstring>

#include "tarn/error.hpp"

namespace tarn::dynamic {
namespace {

constexpr Index kMostElements = Index{1} << 59;

void for_each_index(const Region& region, const std::function<void(const Shape&)>& visit) {
  Shape index = region.first;
  for (Index left = count_of(region.extents); left > 0; --left) {
    visit(index);
    for (auto a = std::ssize(index) - 1;
         a >= 0 && ++index[a] == region.first[a] + region.extents[a]; --a)
      index[a] = region.first[a];
  }
}

Index offset_of(const Shape& index, const Shape& origin, const Shape& strides) {
  Index offset = 0;
  for (std::size_t a = 0; a < index.size(); ++a) offset += (index[a] - origin[a]) * strides[a];
  return offset;
}

}  // namespace

Index count_of(const Shape& extents) {
  Index count = 1;
  for (const Index extent : extents) {
    if (extent < 0 || __builtin_mul_overflow(count, extent, &count) || count > kMostElements)
      throw Error("a shape has a negative extent, or a size that overflows");
  }
  return count;
}

Region intersection(const Region& a, const Region& b) {
  Region shared = a;
  for (std::size_t axis = 0; axis < a.first.size(); ++axis) {
    const Index end = std::min(a.first[axis] + a.extents[axis], b.first[axis] + b.extents[axis]);
    shared.first[axis] = std::max(a.first[axis], b.first[axis]);
    shared.extents[axis] = std::max<Index>(end - shared.first[axis], 0);
  }
  return shared;
}

Shape strides_of(const Shape& extents) {
  Shape strides(extents.size(), 1);
  for (auto a = std::ssize(extents) - 1; a > 0; --a) strides[a - 1] = strides[a] * extents[a];
  return strides;
}

void for_each_cell(const Region& region, const Shape& cell_extents,
                   const std::function<void(const Shape&, const Region&)>& visit) {
  if (count_of(region.extents) == 0) return;
  Region positions = region;
  for (std::size_t a = 0; a < cell_extents.size(); ++a) {
    const Index last = (region.first[a] + region.extents[a] - 1) / cell_extents[a];
    positions.first[a] = region.first[a] / cell_extents[a];
    positions.extents[a] = last - positions.first[a] + 1;
  }
  Region cell = whole(cell_extents);
  for_each_index(positions, [&](const Shape& position) {
    for (std::size_t a = 0; a < position.size(); ++a) cell.first[a] = position[a] * cell_extents[a];
    visit(position, cell);
  });
}

void copy_shared(const std::byte* source, const Region& source_region, const Shape& source_strides,
                 std::byte* target, const Region& target_region, std::size_t element_size) {
  Region rows = intersection(source_region, target_region);
  if (count_of(rows.extents) == 0) return;
  const bool is_scalar = rows.extents.empty();
  const Index length = is_scalar ? 1 : std::exchange(rows.extents.back(), 1);
  const Index step = is_scalar ? 1 : source_strides.back();
  const Shape target_strides = strides_of(target_region.extents);
  for_each_index(rows, [&](const Shape& row) {
    const std::byte* from =
        source + offset_of(row, source_region.first, source_strides) * element_size;
    std::byte* to = target + offset_of(row, target_region.first, target_strides) * element_size;
    if (step == 1) {
      std::memcpy(to, from, length * element_size);
      return;
    }
    for (Index k = 0; k < length; ++k)
      std::memcpy(to + k * element_size, from + k * step * element_size, element_size);
  });
}

}  // namespace tarn::dynamic
