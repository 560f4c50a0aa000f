#include "worker/stencil/plan.hpp"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

namespace tarn::stencil_form {
namespace {

using detail::Lattice;
using layout::divide_up;

constexpr Index kDeepest = 32;
constexpr Index kShortestRow = 64;
constexpr Index kLongestRowBytes = 4096;  // A few must fit in the first-level cache.
constexpr Index kLineBytes = 64;
constexpr double kFewestUpdatesInStep = 2048;  // Of one sweep.

// Rough costs in nanoseconds. Only their ratios matter, and a poor guess costs only time.
constexpr double kUpdateNsPerByte = 0.05;
constexpr double kUncachedFactor = 3;
constexpr double kRowNs = 6;
constexpr double kMemoryNsPerByte = 0.2;
constexpr double kHaloNsPerByte = 1;
constexpr double kDiskNsPerByte = 2;
constexpr double kLaunchNs = 500'000;

// One sweep's planes stay in a core's own cache. All sweeps' may take this much of the shared one.
constexpr double kSharedCacheBytes = 1.75 * (1 << 20);

double own_cache_bytes() {
  static const auto kBytes = sysconf(_SC_LEVEL2_CACHE_SIZE);
  return std::clamp<double>(static_cast<double>(kBytes), 512 << 10, 2 << 20);
}

double volume(const Region& region) {
  double product = 1;
  for (const Index extent : region.extents) product *= static_cast<double>(extent);
  return product;
}

struct TileCut {
  Point4 tile{};
  int wave_axis = 0;
  Index planes = 2;
  bool fits = true;
};

TileCut cut_for(const Region& region, const Point4& extents, const Pass& pass,
                std::size_t element_size) {
  TileCut cut{region.extents,
              static_cast<int>(std::max_element(region.extents.begin(), region.extents.end() - 1) -
                               region.extents.begin())};
  const Index reach = pass.radius[cut.wave_axis];
  const auto size = static_cast<Index>(element_size);
  Point4 parts{1, 1, 1, divide_up(region.extents[kLastAxis] * size, kLongestRowBytes)};
  const auto cut_along = [&](std::ptrdiff_t axis) {
    const Index grain = axis == kLastAxis ? kLineBytes / size : 1;
    cut.tile[axis] = std::min(divide_up(region.extents[axis], parts[axis] * grain) * grain,
                              region.extents[axis]);
  };
  for (cut_along(kLastAxis);;) {
    Region plane = grown({region.first, cut.tile}, extents, pass, pass.depth);
    plane.extents[cut.wave_axis] = 1;
    cut.planes = std::max<Index>(2, static_cast<Index>(kFewestUpdatesInStep / volume(plane)));
    const auto bytes_of = [&](Index planes) {
      return volume(plane) * static_cast<double>(planes * size * pass.copies());
    };
    if (bytes_of(cut.planes + 2 * reach) <= own_cache_bytes() &&
        bytes_of(cut.planes + (pass.depth + 1) * reach) <= own_cache_bytes() + kSharedCacheBytes)
      return cut;
    // Cutting a tile smaller than its halo saves little, and multiplies the work.
    Point4 slack{};
    for (int a = 0; a < kMaxRank; ++a) {
      const Index least =
          std::max<Index>(a == kLastAxis ? kShortestRow : 1, 2 * pass.depth * pass.radius[a]);
      slack[a] =
          a == cut.wave_axis || cut.tile[a] <= least ? 0 : cut.tile[a] / (a == kLastAxis ? 4 : 1);
    }
    const auto axis = std::max_element(slack.begin(), slack.end()) - slack.begin();
    cut.fits = slack[axis] > 0;
    if (!cut.fits) return cut;
    parts[axis] += 1 + parts[axis] / 8;
    cut_along(axis);
  }
}

double ns_per_sweep(const Region& region, const Point4& extents, const Pass& pass,
                    std::size_t element_size) {
  const TileCut cut = cut_for(region, extents, pass, element_size);
  const Region tile{region.first, cut.tile};
  const auto bytes = static_cast<double>(element_size * pass.arrays.size());
  double tile_ns =
      (volume(grown(tile, extents, pass, pass.depth)) + volume(tile)) * bytes * kMemoryNsPerByte;
  for (Index left = 0; left < pass.depth; ++left) {
    const Region swept = grown(tile, extents, pass, left);
    tile_ns += volume(swept) * ((cut.fits ? 1 : kUncachedFactor) * kUpdateNsPerByte *
                                    static_cast<double>(element_size * pass.swept) +
                                kRowNs / static_cast<double>(swept.extents[kLastAxis]));
  }
  const double halo_ns =
      (volume(grown(region, extents, pass, pass.depth)) - volume(region)) * bytes * kHaloNsPerByte;
  return (tile_ns * volume(region) / volume(tile) + halo_ns + kLaunchNs) /
         static_cast<double>(pass.depth);
}

// How many blocks long, on the wave's axis, a part of a region may be if the blocks that it reads
// and writes are to fit in `bytes`. `across` has its other extents.
Index length_in(std::size_t bytes, const Point4& across, const Region& region, int axis,
                const Point4& block, const Pass& pass, std::size_t element_size) {
  Region layer{.extents = block};
  for (int a = 0; a < kMaxRank; ++a) {
    if (a == axis) continue;
    const Index overhang = across[a] < region.extents[a] ? 2 * pass.depth * pass.radius[a] : 0;
    layer.extents[a] *= divide_up(across[a] + overhang, block[a]) + (overhang > 0 ? 1 : 0);
  }
  const double layers =
      static_cast<double>(bytes) / static_cast<double>(element_size) / volume(layer);
  const auto inputs = static_cast<double>(pass.arrays.size());
  const auto halo = static_cast<double>(2 * divide_up(pass.depth * pass.radius[axis], block[axis]));
  return static_cast<Index>((layers - inputs * halo) / (inputs + pass.swept));
}

// The extents of a band of whole tiles. If a band stays in memory, the next finds there the blocks
// that they share, so a region that is too wide for that is swept in strips.
Point4 band_for(const Region& region, const TileCut& cut, const Point4& block, const Pass& pass,
                std::size_t element_size, const Means& means) {
  const auto length = [&](std::size_t bytes, const Point4& across) {
    return length_in(bytes, across, region, cut.wave_axis, block, pass, element_size);
  };
  const std::size_t band_bytes = 3 * means.threads * means.working_bytes;
  Point4 band = region.extents;
  for (Point4 strips{1, 1, 1, 1}; length(band_bytes, band) < 1;) {
    Point4 slack{};
    for (int a = 0; a < kMaxRank; ++a)
      if (a != cut.wave_axis && band[a] > std::max(cut.tile[a], block[a]))
        slack[a] = divide_up(band[a], block[a]);
    const auto axis = std::ranges::max_element(slack) - slack.begin();
    if (slack[axis] == 0) break;
    strips[axis] += 1 + strips[axis] / 8;
    band[axis] = divide_up(region.extents[axis], strips[axis] * cut.tile[axis]) * cut.tile[axis];
  }
  band[cut.wave_axis] =
      block[cut.wave_axis] *
      std::max<Index>(1, std::min(length(band_bytes, band), length(means.working_bytes, cut.tile)));
  return band;
}

void join_along(int axis, std::vector<Region>& regions) {
  const auto across = [axis](Region region) {
    region.first[axis] = region.extents[axis] = 0;
    return std::pair(region.first, region.extents);
  };
  std::ranges::sort(regions, {}, [&](const Region& region) {
    return std::pair(across(region), region.first[axis]);
  });
  std::vector<Region> joined;
  for (const Region& next : regions) {
    if (!joined.empty() && across(joined.back()) == across(next) &&
        joined.back().first[axis] + joined.back().extents[axis] == next.first[axis]) {
      joined.back().extents[axis] += next.extents[axis];
    } else {
      joined.push_back(next);
    }
  }
  regions = std::move(joined);
}

}  // namespace

std::vector<Tile> tiles_of(const Region& region, const layout::Layout& layout, const Pass& pass,
                           std::size_t element_size, const Means& means) {
  TileCut cut = cut_for(region, layout.spec().extents, pass, element_size);
  // Strips end with blocks, or those between them would be spilled half written, and never lent.
  const Point4& block = layout.spec().block;
  const Point4 strip = band_for(region, cut, block, pass, element_size, means);
  Lattice grid{.first = region.first};
  for (int a = 0; a < kMaxRank; ++a) {
    if (a != cut.wave_axis && strip[a] < region.extents[a] && cut.tile[a] > block[a])
      cut.tile[a] -= cut.tile[a] % block[a];
    grid.count[a] = divide_up(region.extents[a], cut.tile[a]);
  }
  const auto fewest_tiles =
      static_cast<Index>(std::ceil(static_cast<double>(2 * means.threads - 1) * volume(region) /
                                   static_cast<double>(means.elements)));
  const Index waves = divide_up(fewest_tiles, grid.size());
  const Point4 band = band_for(region, cut, block, pass, element_size, means);
  cut.tile[cut.wave_axis] =
      std::min(divide_up(region.extents[cut.wave_axis], waves), band[cut.wave_axis]);
  const bool is_large = static_cast<double>(means.elements) * static_cast<double>(element_size) >
                        static_cast<double>(means.threads) * kSharedCacheBytes;
  grid.count[cut.wave_axis] = divide_up(region.extents[cut.wave_axis], cut.tile[cut.wave_axis]);
  grid.step = cut.tile;

  std::vector<Tile> tiles;
  for (Index position = 0; position < grid.size(); ++position) {
    Region tile{grid.at(position), cut.tile};
    for (int a = 0; a < kMaxRank; ++a)
      tile.extents[a] = std::min(cut.tile[a], region.first[a] + region.extents[a] - tile.first[a]);
    tiles.push_back({tile, cut.wave_axis, cut.planes, is_large});
  }
  std::ranges::stable_sort(tiles, {}, [&](const Tile& tile) {
    Point4 place{};
    for (int a = 0; a < kMaxRank; ++a)
      if (a != cut.wave_axis) place[a] = (tile.region.first[a] - region.first[a]) / band[a];
    return std::pair(place, tile.region.first[cut.wave_axis]);
  });
  // The second tile of a row needs less halo than the first, so it can start sooner.
  if (grid.count[kLastAxis] > 2)
    std::rotate(tiles.begin(), tiles.begin() + 1, tiles.begin() + grid.count[kLastAxis]);
  return tiles;
}

std::size_t threads_within_memory(const Tile& tile, const layout::Layout& layout, const Pass& pass,
                                  std::size_t element_size, const Means& means) {
  // Neighbouring tiles share the blocks at their sides, but not those before and behind the wave.
  const int axis = tile.wave_axis;
  const Index block = layout.spec().block[axis];
  Region read = tile.region;
  read.extents[axis] += 2 * block * divide_up(pass.depth * pass.radius[axis], block);
  const double elements =
      volume(read) * static_cast<double>(pass.arrays.size()) + volume(tile.region) * pass.swept;
  const double bytes =
      elements * static_cast<double>(element_size) + own_cache_bytes() + kSharedCacheBytes;
  const auto room = static_cast<double>(2 * means.threads * means.working_bytes);
  return std::clamp<std::size_t>(static_cast<std::size_t>(room / bytes), 1, means.threads);
}

std::vector<std::size_t> runs_of_whole_blocks(std::span<const Tile> tiles,
                                              const layout::Layout& layout) {
  std::vector<std::size_t> lengths;
  std::set<BlockNumber> begun;
  Index uncovered = 0;
  for (const Tile& tile : tiles) {
    if (uncovered == 0) lengths.push_back(0), begun.clear();
    ++lengths.back();
    for (const BlockNumber block : layout.blocks_in(tile.region))
      if (begun.insert(block).second) uncovered += layout.indices_of(block).size();
    uncovered -= Lattice{.count = tile.region.extents}.size();
  }
  return lengths;
}

Index best_depth(const layout::Layout& layout, Pass pass, std::size_t element_size, Index sweeps,
                 std::size_t memory_bytes) {
  // A region of the size that a share has, away from the edges.
  const catalog::LayoutSpec& spec = layout.spec();
  Region region{.extents = layout.box_extents()};
  for (int a = 0; a < kMaxRank; ++a) region.first[a] = (spec.extents[a] - region.extents[a]) / 2;
  const double bytes = static_cast<double>(layout.size()) / static_cast<double>(spec.owners()) *
                       static_cast<double>(element_size * pass.copies());
  const bool on_disk = memory_bytes != 0 && bytes > static_cast<double>(memory_bytes);
  const double disk_ns =
      on_disk ? volume(region) * static_cast<double>(element_size * pass.copies()) * kDiskNsPerByte
              : 0;
  Index best = 1;
  double best_ns = std::numeric_limits<double>::infinity();
  for (Index depth = 1; depth <= std::min(sweeps, kDeepest); ++depth) {
    pass.depth = divide_up(sweeps, divide_up(sweeps, depth));  // Passes of equal depth.
    const double ns = ns_per_sweep(region, spec.extents, pass, element_size) +
                      disk_ns / static_cast<double>(pass.depth);
    if (ns >= best_ns) continue;
    best = pass.depth;
    best_ns = ns;
  }
  return best;
}

std::vector<Region> regions_of(const layout::Layout& layout,
                               std::span<const detail::Stretch> stretches) {
  std::vector<Region> regions;
  for (const detail::Stretch& blocks : stretches) {
    for (Index k = 0; k < blocks.count; ++k) {
      const Lattice indices = layout.indices_of(layout.block_at(blocks.at(k)));
      regions.push_back({indices.first, indices.count});
    }
  }
  for (int axis = kLastAxis; axis >= 0; --axis) join_along(axis, regions);
  return regions;
}

Region grown(const Region& region, const Point4& extents, const Pass& pass, Index sweeps) {
  Region larger;
  for (int a = 0; a < kMaxRank; ++a) {
    Index begin = region.first[a] - sweeps * pass.radius[a];
    Index end = region.first[a] + region.extents[a] + sweeps * pass.radius[a];
    if (pass.edges[a] != Edge::wrap) {
      begin = std::max<Index>(begin, 0);
      end = std::min(end, extents[a]);
    }
    larger.first[a] = begin;
    larger.extents[a] = end - begin;
  }
  return larger;
}

std::vector<Region> unwrapped(const Region& region, const Point4& extents) {
  std::vector<Region> parts{region};
  for (int a = 0; a < kMaxRank; ++a) {
    const Index count = std::min(region.extents[a], extents[a]);
    const Index first = count == extents[a] ? 0 : wrapped(region.first[a], extents[a]);
    const Index overhang = std::max<Index>(0, first + count - extents[a]);
    for (std::size_t k = 0, known = parts.size(); k < known; ++k) {
      parts[k].first[a] = first;
      parts[k].extents[a] = count - overhang;
      if (overhang == 0) continue;
      parts.push_back(parts[k]);
      parts.back().first[a] = 0;
      parts.back().extents[a] = overhang;
    }
  }
  return parts;
}

}  // namespace tarn::stencil_form
