#include "base/layout/plan_deal.hpp"

#include <xxhash.h>

#include <cmath>
#include <limits>
#include <vector>

#include "base/layout/shapes.hpp"

namespace tarn::layout {
namespace {

using catalog::LayoutSpec;

constexpr Index kMostRounds = 256;
constexpr Index kSmallestCell = 1024;
constexpr Index kSmallestBorrowedCell = 256;
constexpr Index kUsualSide = 64;  // Of a cube's blocks.
constexpr Point4 kUsualBlock{kUsualSide, kUsualSide, kUsualSide, kUsualSide};
constexpr Index kShortAxisRatio = 8;
constexpr double kImbalance = 0.1;  // The most by which a share may differ from the mean.

// Rough costs, as parts of the time that a loop takes. A poor guess costs only time.
constexpr double kBlockCost = 256;       // In elements.
constexpr double kHalvingCost = 0.015;   // Of a block, since each is saved and sent by itself.
constexpr double kRowCost = 6;           // In elements, for rows that are shorter than usual.
constexpr double kIdleGroupCost = 0.02;  // A lost node's work then can't be split.
constexpr double kFaceCost = 4;          // In layers of elements, for each cut axis.
constexpr double kRaggedFactor = 1.25;   // On the faces of a run that is not one box.

double ratio(Index a, Index b) { return static_cast<double>(a) / static_cast<double>(b); }

// The fewest indices in a run, by how many axes it is cut along, if a share is dealt several. The
// more shares there are, the worse a hot region can overload one, so the more halos are worth it.
Index smallest_run(std::size_t axes, Index shares) {
  constexpr Index kManyShares = 32;
  if (axes == 2) return shares < kManyShares ? 1024 * 1024 : 512 * 512;
  return axes < 2 ? 1 << 23 : 1 << 27;
}

int cut_axes(const Point4& extents, const Point4& cell) {
  int count = 0;
  for (int a = 0; a < kMaxRank; ++a) count += cell[a] < extents[a] ? 1 : 0;
  return count;
}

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

// The sides, in indices, of the squarest box of whole cells that has `volume` indices.
std::array<double, kMaxRank> squarest(const Point4& extents, const Point4& cell, double volume) {
  std::array<double, kMaxRank> sides{};
  double low = 1;
  double high = std::max(volume, 2.0);
  for (int halving = 0; halving < 12; ++halving) {
    const double side = std::sqrt(low * high);
    for (int a = 0; a < kMaxRank; ++a)
      sides[a] = std::clamp(side, ratio(std::min(cell[a], extents[a]), 1), ratio(extents[a], 1));
    (sides[0] * sides[1] * sides[2] * sides[3] < volume ? low : high) = side;
  }
  return sides;
}

// One way to deal some extents, and what it would cost.
class Candidate {
 public:
  Candidate(const Point4& extents, const Point4& cell, Index shares)
      : extents_(extents), cell_(cell), shares_(shares) {
    deal_.cells = divided_up(extents, cell);
    for (int a = 0; a < kMaxRank; ++a)
      if (deal_.cells[a] > 1) run_axis_ = a;
    const Index in_share = divide_up(product(deal_.cells), shares);
    const Index in_run =
        std::max(divide_up(smallest_run(cut_axes(extents, cell), shares), product(cell)),
                 divide_up(in_share, kMostRounds));
    if (in_share >= 2 * in_run) {
      choose_whole_runs(in_run);
    } else {
      choose_brick(in_share);
    }
  }

  const Point4& cell() const { return cell_; }
  // Without its cell, which is counted in blocks.
  const catalog::Deal& deal() const { return deal_; }

  // Whether shares have nearly equal numbers of blocks, if blocks have this shape.
  bool is_balanced(const Point4& block) const {
    const Point4 blocks = divided_up(extents_, block);
    const Point4 in_cell = divided_up(cell_, block);
    const double mean = ratio(product(blocks), shares_);
    const Index cells = product(deal_.cells);
    const Index most = divide_up(cells, shares_) * product(in_cell);
    if (ratio(most, 1) > mean * (1 + kImbalance)) return false;
    const Index least = cells / shares_ * product(in_cell) - most_missing(blocks, in_cell);
    return ratio(least, 1) >= mean * (1 - kImbalance);
  }

  // The busiest share's, relative to an equal share with no overheads.
  double cost() const {
    const Index most = divide_up(product(deal_.cells), shares_) * product(cell_);
    const Index block = std::min(product(cell_), kLargestDefaultBlock);
    Index row = kUsualSide;
    for (int a = 0; a < kMaxRank; ++a)
      if (extents_[a] > 1) row = deal_.cells[a] > 1 ? std::min(cell_[a], kUsualSide) : kUsualSide;
    return ratio(most * shares_, product(extents_)) + faces_ + kBlockCost / ratio(block, 1) +
           kHalvingCost * std::log2(ratio(kLargestDefaultBlock, block)) + kRowCost / ratio(row, 1);
  }

 private:
  // The most blocks that one share lacks, because cells at the far edges stick out of the array.
  Index most_missing(const Point4& blocks, const Point4& in_cell) const {
    LayoutSpec spec{.shares = static_cast<std::uint32_t>(shares_), .deal = deal_};
    spec.deal.cell = {1, 1, 1, 1};
    const Dealer dealer(spec, deal_.cells);
    std::vector<Index> missing(shares_);
    Lattice rest{.count = deal_.cells};
    for (int edge = 0; edge < kMaxRank; ++edge) {
      if (blocks[edge] % in_cell[edge] == 0) continue;
      Lattice cells = rest;
      cells.first[edge] = --rest.count[edge];
      cells.count[edge] = 1;
      for (Index k = 0; k < cells.size(); ++k) {
        const Point4 cell = cells.at(k);
        Point4 present{};
        for (int a = 0; a < kMaxRank; ++a)
          present[a] = std::min(in_cell[a], blocks[a] - cell[a] * in_cell[a]);
        missing[number(dealer.group_of(cell))] += product(in_cell) - product(present);
      }
    }
    return std::ranges::max(missing);
  }

  // Of a run, in cells: in a whole brick, or in the smallest, which is at the far edges.
  Point4 sides_of(const Point4& brick, Index run, bool at_edge) const {
    Point4 sides = brick;
    for (int a = 0; at_edge && a < kMaxRank; ++a) sides[a] = (deal_.cells[a] - 1) % brick[a] + 1;
    sides[run_axis_] = std::min(divide_up(run, product(sides)), deal_.cells[run_axis_]);
    return sides;
  }

  double faces_of(const Point4& brick, Index run) const {
    double worst = 0;
    for (const bool at_edge : {false, true}) {
      const Point4 sides = sides_of(brick, run, at_edge);
      double faces = 0;
      for (int a = 0; a < kMaxRank; ++a)  // Cutting rows short costs a little more.
        if (sides[a] < deal_.cells[a])
          faces += kFaceCost * (a == run_axis_ ? 1.05 : 1) / ratio(sides[a] * cell_[a], 1);
      const bool is_box = product(sides) == run && deal_.cells[run_axis_] % sides[run_axis_] == 0;
      worst = std::max(worst, faces * (is_box ? 1 : kRaggedFactor));
    }
    return worst;
  }

  // A brick is a cross-section of a run.
  Point4 squarest_brick(Index run) const {
    const auto sides = squarest(extents_, cell_, ratio(run * product(cell_), 1));
    Point4 brick{1, 1, 1, 1};
    for (int a = 0; a < run_axis_; ++a)
      brick[a] = std::clamp<Index>(std::lround(sides[a] / ratio(cell_[a], 1)), 1, deal_.cells[a]);
    return brick;
  }

  void choose_whole_runs(Index run) {
    deal_.brick = squarest_brick(run);
    deal_.run = divide_up(run, product(deal_.brick)) * product(deal_.brick);
    faces_ = faces_of(deal_.brick, deal_.run);
  }

  // Tries a few numbers of bricks along each axis.
  void choose_brick(Index run) {
    deal_.run = run;
    faces_ = faces_of(deal_.brick, run);
    Lattice counts{.first = divided_up(deal_.cells, squarest_brick(run))};
    for (int a = 0; a < run_axis_; ++a) {
      if (deal_.cells[a] == 1) continue;
      counts.first[a] = std::max<Index>(1, counts.first[a] - 2);
      counts.count[a] = 4;
    }
    for (Index k = 0; k < counts.size(); ++k) {
      const Point4 brick = divided_up(deal_.cells, counts.at(k));
      const double faces = faces_of(brick, run);
      if (product(brick) > run || faces >= faces_) continue;
      deal_.brick = brick;
      faces_ = faces;
    }
  }

  Point4 extents_;
  Point4 cell_;  // In indices.
  Index shares_;
  int run_axis_ = kMaxRank - 1;  // The last that is cut.
  catalog::Deal deal_;
  double faces_ = 0;
};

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
  if (!other.deal.exists() || other.shares != spec.shares ||
      product(other.deal.cells) < other.shares)
    return std::nullopt;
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
