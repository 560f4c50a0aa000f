#include "base/layout/overlap.hpp"

#include <algorithm>
#include <cstring>

namespace tarn::layout {

Overlap overlap_of(const Layout& layout, BlockNumber block, const Region& region) {
  const Lattice held = layout.indices_of(block);
  Overlap overlap;
  for (int a = 0; a < kMaxRank; ++a) {
    const auto steps_to = [&](Index index) {
      return std::clamp<Index>(divide_up(index - held.first[a], held.step[a]), 0, held.count[a]);
    };
    const Index begin = steps_to(region.first[a]);
    overlap.in_block.first[a] = begin;
    overlap.in_block.count[a] = steps_to(region.first[a] + region.extents[a]) - begin;
    overlap.in_region.first[a] = held.first[a] + begin * held.step[a] - region.first[a];
  }
  overlap.in_region.count = overlap.in_block.count;
  overlap.in_region.step = held.step;
  return overlap;
}

void copy(const std::byte* source, const Selection& from, std::byte* destination,
          const Selection& to, std::size_t element_size) {
  std::vector<Index> rows;
  for_each_row(from, [&](Index offset) { rows.push_back(offset); });
  const Index count = from.elements.count[3];
  const Index from_step = from.elements.step[3];
  const Index to_step = to.elements.step[3];
  auto row = rows.begin();
  for_each_row(to, [&](Index offset) {
    const std::byte* in = source + *row++ * element_size;
    std::byte* out = destination + offset * element_size;
    if (from_step == 1 && to_step == 1) {
      std::memcpy(out, in, count * element_size);
      return;
    }
    for (Index k = 0; k < count; ++k)
      std::memcpy(out + k * to_step * element_size, in + k * from_step * element_size,
                  element_size);
  });
}

}  // namespace tarn::layout
