#pragma once

#include <vector>

#include "base/layout/layout.hpp"

namespace tarn::layout {

inline std::vector<BlockNumber> listed_blocks(const Layout& layout, GroupId group) {
  std::vector<BlockNumber> blocks;
  for (const detail::Stretch& stretch : layout.blocks_of(group))
    for (Index k = 0; k < stretch.count; ++k) blocks.push_back(layout.block_at(stretch.at(k)));
  return blocks;
}

}  // namespace tarn::layout
