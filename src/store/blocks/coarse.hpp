// Bounds what is kept of scattered reads, by claiming more than was read.
#pragma once

#include "store/blocks/protocol.hpp"

namespace tarn::blocks {

std::size_t runs_in(const BlockSets& sets);
// With all but the `gaps` widest gaps between runs filled in.
BlockSets coarsened(const BlockSets& sets, std::size_t gaps);

}  // namespace tarn::blocks
