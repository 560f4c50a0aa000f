#include "stencil/plan.hpp"

#include <algorithm>
#include <limits>

namespace tarn::stencil_form {
namespace {

using detail::Lattice;
using layout::divide_up;

constexpr Index kDeepest = 32;
constexpr Index kShortestRow = 64;

// Rough costs in nanoseconds. Only their ratios matter, and a poor guess costs only time.
constexpr double kUpdateNs = 0.25;
constexpr double kUncachedFactor = 3;
constexpr double kRowNs = 8;
constexpr double kMemoryNsPerByte = 0.15;
constexpr double kHaloNsPerByte = 1;
constexpr double kLaunchNs = 500'000;

// Rings may outgrow a core's own cache. A deeper pass saves more in memory traffic than the next
// level costs.
constexpr std::size_t kRingBytes = std::size_t{3} << 19;

double volume(const Region& region) {
  double product = 1;
  for (const Index extent : region.extents) product *= static_cast<double>(extent);
  return product;
}

struct Cut {
  Point4 tile{};
  int wave_axis = 0;
  bool fits = true;
};

Cut cut_for(const Region& region, const Point4& extents, const Pass& pass,
            std::size_t element_size) {
  Cut cut{region.extents,
          static_cast<int>(std::max_element(region.extents.begin(), region.extents.end() - 1) -
                           region.extents.begin())};
  const Index reach = pass.radius[cut.wave_axis];
  const auto planes =
      static_cast<double>((2 * reach + 1) * pass.depth + 1 +
                          (std::ssize(pass.arrays) - 1) * ((pass.depth + 1) * reach + 1));
  for (Point4 parts{1, 1, 1, 1};;) {
    Region plane = grown({region.first, cut.tile}, extents, pass, pass.depth);
    plane.extents[cut.wave_axis] = 1;
    if (volume(plane) * planes * static_cast<double>(element_size) <=
        static_cast<double>(kRingBytes))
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
    cut.tile[axis] = divide_up(region.extents[axis], parts[axis]);
  }
}

double ns_per_sweep(const Region& region, const Point4& extents, const Pass& pass,
                    std::size_t element_size) {
  const Cut cut = cut_for(region, extents, pass, element_size);
  const Region tile{region.first, cut.tile};
  const auto bytes = static_cast<double>(element_size * pass.arrays.size());
  double tile_ns =
      (volume(grown(tile, extents, pass, pass.depth)) + volume(tile)) * bytes * kMemoryNsPerByte;
  for (Index left = 0; left < pass.depth; ++left) {
    const Region swept = grown(tile, extents, pass, left);
    tile_ns += volume(swept) * ((cut.fits ? 1 : kUncachedFactor) * kUpdateNs +
                                kRowNs / static_cast<double>(swept.extents[kLastAxis]));
  }
  const double halo_ns =
      (volume(grown(region, extents, pass, pass.depth)) - volume(region)) * bytes * kHaloNsPerByte;
  return (tile_ns * volume(region) / volume(tile) + halo_ns + kLaunchNs) /
         static_cast<double>(pass.depth);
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

std::vector<Tile> tiles_of(const Region& region, const Point4& extents, const Pass& pass,
                           std::size_t element_size, std::size_t fewest) {
  Cut cut = cut_for(region, extents, pass, element_size);
  Lattice grid{.first = region.first};
  for (int a = 0; a < kMaxRank; ++a) grid.count[a] = divide_up(region.extents[a], cut.tile[a]);
  const Index waves = divide_up(static_cast<Index>(fewest), grid.size());
  cut.tile[cut.wave_axis] = divide_up(region.extents[cut.wave_axis], waves);
  grid.count[cut.wave_axis] = divide_up(region.extents[cut.wave_axis], cut.tile[cut.wave_axis]);
  grid.step = cut.tile;

  std::vector<Tile> tiles;
  for (Index position = 0; position < grid.size(); ++position) {
    Region tile{grid.at(position), cut.tile};
    for (int a = 0; a < kMaxRank; ++a)
      tile.extents[a] = std::min(cut.tile[a], region.first[a] + region.extents[a] - tile.first[a]);
    tiles.push_back({tile, cut.wave_axis});
  }
  return tiles;
}

Index best_depth(const layout::Layout& layout, Pass pass, std::size_t element_size, Index sweeps) {
  // A region of the size that a share has, away from the edges.
  const catalog::LayoutSpec& spec = layout.spec();
  Region region{.extents = spec.block};
  for (int a = 0; a < kMaxRank; ++a) {
    if (spec.distribution == Distribution::block || spec.grid[a] == 1)
      region.extents[a] = divide_up(spec.extents[a], spec.grid[a]);
    region.extents[a] = std::min(region.extents[a], spec.extents[a]);
    region.first[a] = (spec.extents[a] - region.extents[a]) / 2;
  }
  Index best = 1;
  double best_ns = std::numeric_limits<double>::infinity();
  for (Index depth = 1; depth <= std::min(sweeps, kDeepest); ++depth) {
    pass.depth = divide_up(sweeps, divide_up(sweeps, depth));  // Passes of equal depth.
    const double ns = ns_per_sweep(region, spec.extents, pass, element_size);
    if (ns >= best_ns) continue;
    best = pass.depth;
    best_ns = ns;
  }
  return best;
}

std::vector<Region> regions_of(const layout::Layout& layout, const std::vector<GroupId>& groups) {
  std::vector<Region> regions;
  for (const GroupId group : groups) {
    const auto [blocks, begin, count] = layout.blocks_of(group);
    for (Index position = begin; position < begin + count; ++position) {
      const Lattice indices = layout.indices_of(layout.block_at(blocks.at(position)));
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
