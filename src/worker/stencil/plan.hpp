// How many sweeps to make in one pass over memory, and the tiles in which to make them.
#pragma once

#include <vector>

#include "base/layout/layout.hpp"
#include "tarn/stencil.hpp"

namespace tarn::stencil_form {

inline constexpr const char* kBeyondRadius = "the body reached beyond the stencil's radius";

using detail::Point4;
using layout::Region;

inline constexpr int kLastAxis = kMaxRank - 1;

// Some sweeps that are made together. Each tile needs a halo of `depth` times the radius.
struct Pass {
  std::vector<detail::Slot> arrays;
  Point4 radius{};
  std::array<Edge, kMaxRank> edges{};
  Index depth = 1;
  std::uint32_t swept = 1;  // How many of the arrays, from the first. They have one layout.
  TARN_FIELDS(arrays, radius, edges, depth, swept)

  // Each array is read, and the swept ones are written too.
  Index copies() const { return std::ssize(arrays) + swept; }
};

// A tile is swept as a wave that moves along one axis, so only a few planes of each sweep are kept.
struct Tile {
  Region region;
  int wave_axis = 0;
  Index planes = 2;             // By which it moves at each step.
  bool bypasses_cache = false;  // With its results, which nothing will find there.
  TARN_FIELDS(region.first, region.extents, wave_axis, planes, bypasses_cache)
};

// What a worker has for sweeping.
struct Means {
  std::size_t threads = 1;
  std::size_t working_bytes = 0;  // For the blocks that one thread holds.
  Index elements = 0;             // In all its regions, over which the threads are shared.
};

// How many threads can sweep such tiles at once, if their blocks are to stay in memory for the
// next band. More would read each block from the disk several times.
std::size_t threads_within_memory(const Tile& tile, const layout::Layout& layout, const Pass& pass,
                                  std::size_t element_size, const Means& means);

// Cuts a region into tiles whose planes fit in a core's cache, and whose blocks in its working
// memory. They come in bands across the wave's axis, so that tiles which share blocks are close.
std::vector<Tile> tiles_of(const Region& region, const layout::Layout& layout, const Pass& pass,
                           std::size_t element_size, const Means& means);

// Cuts tiles, in their order, into the shortest runs that each cover whole blocks. Gives their
// lengths.
std::vector<std::size_t> runs_of_whole_blocks(std::span<const Tile> tiles,
                                              const layout::Layout& layout);

// The depth, up to `sweeps`, that should be quickest for this layout, on nodes with this much
// memory (0 for no limit).
Index best_depth(const layout::Layout& layout, Pass pass, std::size_t element_size, Index sweeps,
                 std::size_t memory_bytes);

// The fewest boxes, more or less, that make up some blocks.
std::vector<Region> regions_of(const layout::Layout& layout,
                               std::span<const detail::Stretch> stretches);

// What the region's values depend on, `sweeps` sweeps earlier. It overhangs the axes that wrap.
Region grown(const Region& region, const Point4& extents, const Pass& pass, Index sweeps);

// The same elements as a region that overhangs, in regions that don't.
std::vector<Region> unwrapped(const Region& region, const Point4& extents);

inline Index wrapped(Index index, Index extent) {
  return index >= 0 && index < extent ? index : (index % extent + extent) % extent;
}

// The index that stands in for one beyond an edge. An axis that wraps is loaded with its overhang
// instead.
inline Index stand_in(Index index, Index extent, Edge edge) {
  if (edge == Edge::wrap) return index;
  if (edge != Edge::reflect || extent == 1) return std::clamp<Index>(index, 0, extent - 1);
  const Index folded = wrapped(index, 2 * extent - 2);
  return folded < extent ? folded : 2 * extent - 2 - folded;
}

}  // namespace tarn::stencil_form
