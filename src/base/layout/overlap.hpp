// Copies between a block and a dense region of its array.
#pragma once

#include <cstddef>

#include "base/layout/layout.hpp"

namespace tarn::layout {

// The elements that a block and a region share, as seen from each of them.
struct Overlap {
  Lattice in_block;  // Its steps are 1.
  Lattice in_region;

  Index size() const { return in_block.size(); }
};

Overlap overlap_of(const Layout& layout, BlockNumber block, const Region& region);

// Some elements of a dense row-major box.
struct Selection {
  Point4 extents;
  Lattice elements;

  // All of a box that is just large enough for `counts`.
  static Selection packed(const Point4& counts) { return {counts, {.count = counts}}; }
};

// Calls `visit(offset)` with the offset of each selected row's first element, in order.
template <class Visit>
void for_each_row(const Selection& selection, Visit visit) {
  const auto& [first, count, step] = selection.elements;
  const Point4& extents = selection.extents;
  for (Index i = 0; i < count[0]; ++i)
    for (Index j = 0; j < count[1]; ++j)
      for (Index k = 0; k < count[2]; ++k)
        visit((((first[0] + i * step[0]) * extents[1] + first[1] + j * step[1]) * extents[2] +
               first[2] + k * step[2]) *
                  extents[3] +
              first[3]);
}

// The two selections have equal counts.
void copy(const std::byte* source, const Selection& from, std::byte* destination,
          const Selection& to, std::size_t element_size);

}  // namespace tarn::layout
