#include "base/layout/dealer.hpp"

#include <algorithm>
#include <bit>

namespace tarn::layout {

using detail::Divisor;
using detail::Lattice;
using detail::Point4;

namespace {

// Row K of Pascal's triangle modulo 2, as bits.
constexpr std::array<std::uint32_t, 32> kPascalRows = [] {
  std::array<std::uint32_t, 32> rows{1};
  for (std::size_t k = 1; k < rows.size(); ++k) rows[k] = rows[k - 1] ^ rows[k - 1] << 1;
  return rows;
}();

// Once a share's two groups have split, a run may have fewer cells than they have heirs, and the
// same heirs would get them in every round. So each round permutes a group's heirs, by flipping
// these bits. The higher ones don't depend on later splits, so each heir's blocks are its parent's.
// Any N neighbouring bits take every value in 2^N rounds.
Index flips_in(Index round, Index groups_per_share) {
  if (groups_per_share <= 2 || !std::has_single_bit(static_cast<std::uint64_t>(groups_per_share)))
    return 0;
  Index flips = 0;
  for (std::size_t split = 0; Index{2} << split < groups_per_share; ++split)
    flips = 2 * flips + std::popcount(static_cast<std::uint32_t>(round) & kPascalRows[split]) % 2;
  return flips;
}

// Of `count` columns that are cut into `cuts` runs.
Index cut_of(Index column, Index count, Index cuts) {
  return static_cast<Index>(__int128_t{column} * cuts / count);
}
Index first_column_in(Index cut, Index count, Index cuts) {
  return static_cast<Index>((__int128_t{cut} * count + cuts - 1) / cuts);
}

}  // namespace

Dealer::Dealer(const catalog::LayoutSpec& spec, const Point4& blocks)
    : deal_(spec.deal),
      blocks_(blocks),
      slowest_axis_(kMaxRank - spec.rank),
      first_share_(spec.first_share),
      shares_(spec.shares),
      groups_per_share_(spec.groups_per_share),
      groups_(shares_ * groups_per_share_),
      cells_(Lattice{.count = deal_.cells}.size()),
      round_cells_(deal_.run * shares_),
      period_rounds_(divide_up(cells_, round_cells_)) {
  Index cells_after = cells_;
  for (int a = 0; a < kMaxRank; ++a) {
    cells_after /= deal_.cells[a];
    if (deal_.cell[a] == 0) continue;
    axes_[dealt_axes_++] = {a, Divisor::of(deal_.cell[a]), Divisor::of(deal_.brick[a]),
                            cells_after};
  }
  // A group that began with one cell could otherwise never share it among its heirs.
  if (cells_ <= std::min(2 * shares_, round_cells_) && groups_per_share_ > 2 &&
      std::has_single_bit(static_cast<std::uint64_t>(groups_per_share_)) &&
      std::ranges::max(deal_.cell) > 1)
    cuts_ = groups_per_share_ / 2;
}

Index Dealer::rounds() const {
  const Index period = deal_.cell[slowest_axis_] * deal_.cells[slowest_axis_];
  return period_rounds_ * (period == 0 ? 1 : divide_up(blocks_[slowest_axis_], period));
}

// Bricks are numbered in row-major order, and so are the cells within each. Those at the far edges
// are smaller.
Dealer::Spot Dealer::locate(const Point4& block) const {
  Spot spot;
  Index position = 0;
  Index in_brick = 0;
  Index section = 1;  // The product of the brick's sides so far.
  for (int k = 0; k < dealt_axes_; ++k) {
    const DealtAxis& dealt = axes_[k];
    const Index count = deal_.cells[dealt.axis];
    auto cell = static_cast<Index>(dealt.cell.divide(block[dealt.axis]));
    if (cell >= count) [[unlikely]] {
      spot.round = cell / count * period_rounds_;
      cell %= count;
    }
    const Index first = static_cast<Index>(dealt.brick.divide(cell)) * deal_.brick[dealt.axis];
    const Index side = std::min(deal_.brick[dealt.axis], count - first);
    position += section * first * dealt.cells_after;
    in_brick = in_brick * side + cell - first;
    section *= side;
  }
  position += in_brick;
  const Index round = position < round_cells_ ? 0 : position / round_cells_;
  const Index cell = position - round * round_cells_;
  Index part = cell * groups_ / cells_in(round);
  if (cuts_ > 1) [[unlikely]] {
    const Column column = column_of(block);
    part = part / cuts_ * cuts_ + cut_of(column.number, column.count, cuts_);
  }
  return {spot.round + round, part, cell};
}

Dealer::Column Dealer::column_of(const Point4& block) const {
  Column column;
  for (int k = 0; k < dealt_axes_; ++k) {
    const int a = axes_[k].axis;
    const Index in_cell = block[a] % deal_.cell[a];
    const Index side = side_of_cell(a, block[a] - in_cell);
    column = {column.number * side + in_cell, column.count * side};
  }
  return column;
}

// It ends with the array, unless that may grow there.
Index Dealer::side_of_cell(int axis, Index first_block) const {
  return axis == slowest_axis_ ? deal_.cell[axis]
                               : std::min(deal_.cell[axis], blocks_[axis] - first_block);
}

void Dealer::add_columns(const Lattice& cell, Index cut, std::vector<Lattice>& boxes) const {
  const Index count = column_of(cell.first).count;
  const Index end = first_column_in(cut + 1, count, cuts_);
  for (Index column = first_column_in(cut, count, cuts_); column < end;) {
    Lattice row = cell;
    Index rest = column;
    for (int k = dealt_axes_ - 1; k >= 0; --k) {
      const int a = axes_[k].axis;
      const Index side = side_of_cell(a, cell.first[a]);
      const Index length = k == dealt_axes_ - 1 ? std::min(side - rest % side, end - column) : 1;
      if (k == dealt_axes_ - 1) column += length;
      row.first[a] += rest % side;
      row.count[a] = std::min(length, blocks_[a] - row.first[a]);
      if (row.count[a] <= 0) return;
      rest /= side;
    }
    boxes.push_back(row);
  }
}

// The last round of a period may be short.
Index Dealer::cells_in(Index round) const {
  return std::min(round_cells_, cells_ - round * round_cells_);
}

// Steps of the golden ratio keep a share's runs from lining up, whatever the array's shape.
Index Dealer::first_group_in(Index round) const {
  constexpr std::uint64_t kGoldenStep = 0x9e3779b97f4a7c15;  // Of 2^64.
  const std::uint64_t turn = static_cast<std::uint64_t>(round) * kGoldenStep;
  const Index share = first_share_ + static_cast<Index>(__uint128_t{turn} * shares_ >> 64);
  return (share < shares_ ? share : share - shares_) * groups_per_share_;
}

GroupId Dealer::group_of(const Point4& block) const {
  const Spot spot = locate(block);
  const Index group =
      first_group_in(spot.round) + (spot.part ^ flips_in(spot.round, groups_per_share_));
  return static_cast<GroupId>(group < groups_ ? group : group - groups_);
}

// A group is cut in the order of its rounds, their cells, and the columns of blocks in those.
// Columns are cut too if it has few. `along` is a fraction of kWhole, in ever larger units.
Index Dealer::slice_of(const Point4& block, Index slices) const {
  constexpr Index kWhole = Index{1} << 16;
  constexpr Index kGoldenStep = 40503;  // Of kWhole.
  const Spot spot = locate(block);
  auto [column, columns] = column_of(block);
  const Index first_column = first_column_in(spot.part % cuts_, columns, cuts_);
  column -= first_column;
  columns = first_column_in(spot.part % cuts_ + 1, columns, cuts_) - first_column;
  Index depth = 0;
  for (int a = 0; a < kMaxRank; ++a) depth += deal_.cell[a] == 0 ? block[a] : 0;
  const bool cuts_columns = cells_ * cuts_ < divide_up(groups_ * slices / 2, columns);
  Index along = (kWhole / 2 + (cuts_columns ? depth * kGoldenStep : 0)) % kWhole;
  along = (column * kWhole + along) / columns;
  if (cuts_ > 1) return along * slices / kWhole;

  const Index round = spot.round % period_rounds_;
  const Index first = divide_up(spot.part * cells_in(round), groups_);
  const Index end = divide_up((spot.part + 1) * cells_in(round), groups_);
  along = ((spot.cell - first) * kWhole + along) / (end - first);

  // After splits, a group may get a cell only once in several rounds.
  const Index rounds = std::max<Index>(groups_per_share_ / deal_.run, 1);
  const Index before = round / rounds * rounds * round_cells_;
  const Index during = std::min(rounds * round_cells_, cells_ - before);
  return static_cast<Index>((__int128_t{before} * kWhole + __int128_t{along} * during) * slices /
                            cells_ / kWhole);
}

std::vector<GroupId> Dealer::groups() const {
  Lattice cells;
  for (int a = 0; a < kMaxRank; ++a) {
    cells.step[a] = deal_.cell[a] == 0 ? std::max<Index>(blocks_[a], 1)
                    : cuts_ > 1        ? 1
                                       : deal_.cell[a];
    cells.count[a] = divide_up(blocks_[a], cells.step[a]);
  }
  const bool fills_all = cells.size() >= cells_ && cells_in(0) >= groups_;
  std::vector<bool> is_used(groups_, fills_all);
  for (Index k = 0; !fills_all && k < cells.size(); ++k)
    is_used[number(group_of(cells.at(k)))] = true;
  std::vector<GroupId> groups;
  for (Index group = 0; group < groups_; ++group)
    if (is_used[group]) groups.push_back(static_cast<GroupId>(group));
  return groups;
}

void Dealer::add_boxes(GroupId group, Index round, std::vector<Lattice>& boxes) const {
  if (number(group) >= groups_) return;
  const Index part = ((number(group) + groups_ - first_group_in(round)) % groups_) ^
                     flips_in(round, groups_per_share_);
  const Index in_period = round % period_rounds_;
  const auto start_of = [&](Index k) {
    return in_period * round_cells_ + divide_up(k * cells_in(in_period), groups_);
  };
  std::vector<Lattice> of_cells;
  const Index cut = part % cuts_;
  split({.count = deal_.cells}, 0, start_of(part - cut), start_of(part - cut + cuts_), of_cells);
  for (Lattice& box : of_cells) {
    box.first[slowest_axis_] += round / period_rounds_ * deal_.cells[slowest_axis_];
    for (int a = 0; a < kMaxRank; ++a) {
      const Index cell = deal_.cell[a] == 0 ? blocks_[a] : deal_.cell[a];
      box.first[a] *= cell;
      box.count[a] = std::min(std::max<Index>(blocks_[a] - box.first[a], 0), box.count[a] * cell);
    }
    if (box.size() == 0) continue;
    cuts_ > 1 ? add_columns(box, cut, boxes) : boxes.push_back(box);
  }
}

// Appends the boxes that positions `begin` up to `end` of `cells` fill. Each level cuts one axis
// into slices: the first four levels into bricks, and the rest into cells.
void Dealer::split(Lattice cells, int level, Index begin, Index end,
                   std::vector<Lattice>& boxes) const {
  const Index size = cells.size();
  if (begin >= end) return;
  if (end - begin == size) return boxes.push_back(cells);
  const int a = level % kMaxRank;
  const Index thickness = level < kMaxRank ? deal_.brick[a] : 1;
  const Index slice = size / cells.count[a] * thickness;
  const auto descend = [&](Index first, Index last, Index from, Index to) {
    Lattice slices = cells;
    slices.first[a] += first * thickness;
    slices.count[a] = std::min(last * thickness, cells.count[a]) - first * thickness;
    split(slices, level + 1, from - first * slice, to - first * slice, boxes);
  };
  const Index first_whole = divide_up(begin, slice);
  const Index end_whole = end == size ? divide_up(size, slice) : end / slice;
  if (first_whole > end_whole) return descend(end_whole, first_whole, begin, end);
  const Index whole_begin = std::min(first_whole * slice, size);
  const Index whole_end = std::min(end_whole * slice, size);
  descend(first_whole - 1, first_whole, begin, whole_begin);
  descend(first_whole, end_whole, whole_begin, whole_end);
  descend(end_whole, end_whole + 1, whole_end, end);
}

}  // namespace tarn::layout
