// The pieces in which an array is copied to or from a file.
#pragma once

#include "caller/dynamic/array.hpp"
#include "files/dataset.hpp"

namespace tarn::files {

struct Tiling {
  std::vector<Region> tiles;
  std::size_t at_once = 1;  // How many may be in memory together.
};

// Covers an array with tiles of whole blocks, so that each block is written once, that are no
// smaller than a file's `chunk`, so that few chunks are decompressed twice. Where both would take
// too much memory, blocks are cut first.
Tiling plan_tiles(const Shape& extents, const Shape& block, const Shape& chunk,
                  std::size_t element_size);

// Covers an array with tiles of whole chunks, that are no smaller than a block where memory allows.
Tiling plan_export(const Shape& extents, const Shape& block, const Shape& chunk,
                   std::size_t element_size);

}  // namespace tarn::files
