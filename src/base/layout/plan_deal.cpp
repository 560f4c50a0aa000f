#include "base/layout/plan_deal.hpp"

#include <xxhash.h>

#include <limits>
#include <vector>

#include "base/layout/deal_candidate.hpp"
#include "base/layout/shapes.hpp"

namespace tarn::layout {
namespace {

using catalog::LayoutSpec;

constexpr Index kSmallestCell = 1024;
constexpr Index kSmallestBorrowedCell = 256;
constexpr Point4 kUsualBlock{kUsualSide, kUsualSide, kUsualSide, kUsualSide};
constexpr Index kShortAxisRatio = 8;
constexpr double kIdleGroupCost = 0.02;  // A lost node's work then can't be split.

// The divisor of `whole` that is nearest to `wanted`, and at most `limit`.
Index divisor_near(Index whole, Index wanted, Index limit) {
  if (whole % wanted == 0 && wanted <= limit) return wanted;
  const auto distance = [&](Index side) {
    return std::max(ratio(side, wanted), ratio(wanted, side)) * (side % 8 == 0 ? 1 : 1.5);
  };
  Index best = 1;
  for (Index factor = 1; factor * factor <= whole; ++factor) {
    if (whole % factor != 0) continue;
    for (const Index side : {factor, whole / factor})
      if (side <= limit && distance(side) < distance(best)) best = side;
  }
  return best;
}

// A shape near `wanted` that divides a cell, and is not too large for a block. It is 1 where the
// cell is 0.
Point4 tile_near(const Point4& cell, const Point4& wanted, Index limit = kLargestDefaultBlock) {
  Point4 tile{1, 1, 1, 1};
  for (int a = kMaxRank - 1; a >= 0; --a)
    if (cell[a] > 1) tile[a] = divisor_near(cell[a], wanted[a], limit / product(tile));
  return tile;
}

// The extents of the axes that are dealt, with 1 for the others. They depend on no extent but the
// two of the map, so that maps and cubes agree. The map is the last two axes, unless the very last
// is a short one, such as components or bands. A long thin map is cut along its length alone.
Point4 map_of(const LayoutSpec& spec) {
  Point4 map = spec.extents;
  const bool has_components = map[3] * kShortAxisRatio <= std::min(map[1], map[2]);
  map[0] = map[has_components ? 3 : 1] = 1;
  Index& first = map[has_components ? 1 : 2];
  Index& second = map[has_components ? 2 : 3];
  const Index length = std::max(first, second);
  Index& width = first < second ? first : second;
  if (length >= width * std::max<Index>(4, spec.shares) && length >= kSmallestCell * spec.shares)
    width = 1;
  return map;
}

// A shape for cells, and what its blocks cost if they don't line up with users' tiles and vectors.
struct CellShape {
  Point4 sides;
  double penalty = 0;
};

// Cells that cut a map into `count` equal parts, in each way.
void add_equal_cuts(const Point4& map, Index count, std::vector<CellShape>& shapes) {
  std::vector<int> axes;
  for (int a = 0; a < kMaxRank; ++a)
    if (map[a] > 1) axes.push_back(a);
  if (axes.empty() || product(map) / count >= smallest_run(axes.size(), count)) return;
  for (Index rows = axes.size() == 1 ? count : 1; rows <= count; ++rows) {
    if (count % rows != 0) continue;
    Point4 grid{1, 1, 1, 1};
    grid[axes.back()] = count / rows;
    grid[axes.front()] = rows;
    const Point4 exact = divided_up(map, grid);
    // Sides are rounded up, so that blocks can divide them.
    const auto add = [&](Index grain, double penalty) {
      CellShape& shape = shapes.emplace_back(CellShape{exact, penalty});
      for (const int a : axes)
        shape.sides[a] = std::min(divide_up(exact[a], grain) * grain, map[a]);
    };
    const bool is_long = std::ranges::max(exact) > kLargestDefaultBlock;
    add(is_long ? 4 * kUsualSide : kUsualSide, 0);
    if (!is_long) add(8, 0.15);
    if (product(exact) <= 4 * kSmallestDefaultBlock) add(1, 0.25);
  }
}

// The best way to deal a map, if it is large enough to give all shares nearly equal parts.
std::optional<Candidate> deal_map(const Point4& map, Index shares, Index groups) {
  std::vector<CellShape> shapes;
  for (Index size = kLargestDefaultBlock; size >= kSmallestCell; size /= 2)
    shapes.push_back({near_cube(map, size), size < kSmallestDefaultBlock ? 0.1 : 0});
  for (const Index count : {groups, shares}) add_equal_cuts(map, count, shapes);

  std::optional<Candidate> best;
  double best_cost = std::numeric_limits<double>::infinity();
  for (const auto& [cell, penalty] : shapes) {
    const Index cells = product(divided_up(map, cell));
    if (product(cell) < kSmallestCell || cells < shares) continue;
    const Candidate candidate(map, cell, shares);
    const double cost = candidate.cost() + penalty + (cells < groups ? kIdleGroupCost : 0);
    if (cost >= best_cost) continue;
    if (!candidate.is_balanced(tile_near(cell, kUsualBlock))) continue;
    best = candidate;
    best_cost = cost;
  }
  return best;
}

// The block that has this tile along the dealt axes, where `cell` is not 0.
Point4 block_over(const Point4& tile, const Point4& cell, const LayoutSpec& spec) {
  Point4 others = spec.extents;
  for (int a = 0; a < kMaxRank; ++a)
    if (cell[a] > 0) others[a] = 1;
  Point4 block = near_cube(others, std::max<Index>(1, block_target(spec) / product(tile)));
  for (int a = 0; a < kMaxRank; ++a) block[a] *= tile[a];
  return block;
}

// Sets the deal's cell, from one in indices, unless the blocks don't divide that.
bool set_cell(LayoutSpec& spec, const Point4& cell) {
  for (int a = 0; a < kMaxRank; ++a) {
    if (cell[a] % spec.block[a] != 0) return false;
    spec.deal.cell[a] = cell[a] / spec.block[a];
  }
  return true;
}

// Small arrays use few shares. Starting each shape elsewhere spreads them over the cluster.
std::uint32_t first_share_for(const Point4& dealt, std::uint32_t shares) {
  Point4 lengths{};
  std::ranges::copy_if(dealt, lengths.begin(), [](Index extent) { return extent > 1; });
  return XXH3_64bits(lengths.data(), sizeof lengths) % shares;
}

// An axis that has one cell is not dealt, so its blocks are free.
Point4 dealt_cell(const Candidate& candidate) {
  Point4 cell = candidate.cell();
  for (int a = 0; a < kMaxRank; ++a)
    if (candidate.deal().cells[a] == 1) cell[a] = 0;
  return cell;
}

bool is_balanced(const Candidate& candidate, Point4 block) {
  for (int a = 0; a < kMaxRank; ++a)
    if (candidate.deal().cells[a] == 1) block[a] = candidate.cell()[a];
  return candidate.is_balanced(block);
}

// The usual block, or else the nearest that keeps the shares equal.
Point4 block_for(const LayoutSpec& spec, const Candidate& candidate) {
  const Point4 cell = dealt_cell(candidate);
  const Point4 preferred = tile_near(cell, usual_block(spec));
  if (is_balanced(candidate, preferred)) return block_over(preferred, cell, spec);
  const Point4 small = tile_near(cell, kUsualBlock);
  const Point4 large = tile_near(cell, cell);
  const bool is_nearer = product(large) / product(preferred) < product(preferred) / product(small);
  return block_over(is_nearer && is_balanced(candidate, large) ? large : small, cell, spec);
}

// Empty unless spec's blocks divide the cells.
std::optional<LayoutSpec> with(LayoutSpec spec, const Point4& dealt, const Candidate& candidate) {
  spec.deal = candidate.deal();
  spec.first_share = first_share_for(dealt, spec.shares);
  return set_cell(spec, dealt_cell(candidate)) ? std::optional(spec) : std::nullopt;
}

// Each block is a cell. An array that has too few for all shares reaches more of them as it grows.
LayoutSpec deal_every_axis(LayoutSpec spec) {
  const Point4 extents = spec.extents;
  const auto candidate = [&] { return Candidate(extents, spec.block, spec.shares); };
  if (spec.block == Point4{}) {
    Index target = block_target(spec);
    spec.block = near_cube(extents, target);
    while (target > kSmallestDefaultBlock && !candidate().is_balanced(spec.block)) {
      target = std::max(target / 2, kSmallestDefaultBlock);
      spec.block = near_cube(extents, target);
    }
  }
  spec = *with(spec, extents, candidate());
  spec.deal.cell.at(kMaxRank - spec.rank) = 1;
  return spec;
}

// The axes of `spec` that stand for those by which `other` is dealt, in order, or -1 for the rest.
// Where several have the right extent, it takes the same axis, or else the last.
std::optional<std::array<int, kMaxRank>> match_axes(const LayoutSpec& spec,
                                                    const LayoutSpec& other) {
  std::array<int, kMaxRank> theirs{-1, -1, -1, -1};
  int a = kMaxRank;
  for (int b = kMaxRank - 1; b >= 0; --b) {
    if (other.deal.cell[b] == 0) continue;
    if (b < a && spec.extents[b] == other.extents[b]) a = b + 1;
    do {
      if (--a < 0) return std::nullopt;
    } while (spec.extents[a] != other.extents[b]);
    theirs[a] = b;
  }
  return theirs;
}

}  // namespace

Point4 completed_block(LayoutSpec spec) {
  Point4 block = spec.block;
  for (int a = 0; a < kMaxRank; ++a)
    if (block[a] > 0 || spec.extents[a] == 0) spec.extents[a] = 1;
  std::ranges::replace(block, 0, 1);
  const auto usual =
      deal_map(map_of(spec), spec.shares, Index{spec.shares} * spec.groups_per_share);
  const Point4 cell = usual ? dealt_cell(*usual) : Point4{};
  const Index room = std::max<Index>(1, kLargestDefaultBlock / product(block));
  const Point4 tile = tile_near(cell, cell, room);
  for (int a = 0; a < kMaxRank; ++a)
    if (cell[a] > 0) spec.extents[a] = 1;
  const Point4 others = near_cube(spec.extents, std::max<Index>(1, room / product(tile)));
  for (int a = 0; a < kMaxRank; ++a) block[a] *= tile[a] * others[a];
  return block;
}

LayoutSpec with_own_deal(LayoutSpec spec) {
  if (const Point4 extents = spec.extents; product(extents) == 0) {  // It may yet grow.
    std::ranges::replace(spec.extents, 0, 1);
    spec = with_own_deal(spec);
    spec.extents = extents;
    return spec;
  }
  const Point4 map = map_of(spec);
  if (const auto usual = deal_map(map, spec.shares, Index{spec.shares} * spec.groups_per_share)) {
    if (spec.block == Point4{}) spec.block = block_for(spec, *usual);
    const auto dealt = with(spec, map, *usual);
    if (dealt && is_balanced(*usual, spec.block)) return *dealt;
  }
  if (spec.block != Point4{}) {
    Point4 tile{};
    for (int a = 0; a < kMaxRank; ++a) tile[a] = map[a] == spec.extents[a] ? spec.block[a] : 1;
    const Candidate by_tiles(map, tile, spec.shares);
    if (by_tiles.is_balanced(tile)) return *with(spec, map, by_tiles);
  }
  return deal_every_axis(spec);
}

std::optional<LayoutSpec> with_deal_of(LayoutSpec spec, const LayoutSpec& other) {
  // One that has fewer shares is from before the groups split, and has been cut finer with them.
  if (!other.deal.exists() || spec.shares % other.shares != 0 ||
      product(other.deal.cells) < spec.shares)
    return std::nullopt;
  spec.shares = other.shares;
  const auto theirs = match_axes(spec, other);
  if (!theirs) return std::nullopt;
  spec.deal = {.run = other.deal.run};
  spec.first_share = other.first_share;
  Point4 cell{};
  Index cell_size = 1;
  for (int a = 0; a < kMaxRank; ++a) {
    const int b = (*theirs)[a];
    if (b < 0) continue;
    // Only its own slowest axis may go past the deal's cells.
    if (a != kMaxRank - spec.rank &&
        other.deal.cells[b] * other.deal.cell[b] * other.block[b] < other.extents[b])
      return std::nullopt;
    cell[a] = other.deal.cell[b] * other.block[b];
    cell_size *= cell[a];
    spec.deal.cells[a] = other.deal.cells[b];
    spec.deal.brick[a] = other.deal.brick[b];
  }
  if (spec.block == Point4{}) {
    if (cell_size < kSmallestBorrowedCell) return std::nullopt;
    spec.block = block_over(tile_near(cell, usual_block(spec)), cell, spec);
  }
  return set_cell(spec, cell) ? std::optional(spec) : std::nullopt;
}

}  // namespace tarn::layout
