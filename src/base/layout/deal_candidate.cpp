#include "base/layout/deal_candidate.hpp"

#include <cmath>
#include <vector>

#include "base/layout/shapes.hpp"

namespace tarn::layout {
namespace {

using catalog::LayoutSpec;

constexpr Index kMostRounds = 256;
constexpr double kImbalance = 0.1;  // The most by which a share may differ from the mean.

// Rough costs, as parts of the time that a loop takes. A poor guess costs only time.
constexpr double kBlockCost = 256;      // In elements.
constexpr double kHalvingCost = 0.015;  // Of a block, since each is saved and sent by itself.
constexpr double kRowCost = 6;          // In elements, for rows that are shorter than usual.
constexpr double kFaceCost = 4;         // In layers of elements, for each cut axis.
constexpr double kRaggedFactor = 1.25;  // On the faces of a run that is not one box.

int cut_axes(const Point4& extents, const Point4& cell) {
  int count = 0;
  for (int a = 0; a < kMaxRank; ++a) count += cell[a] < extents[a] ? 1 : 0;
  return count;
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

}  // namespace

Index smallest_run(std::size_t axes, Index shares) {
  constexpr Index kManyShares = 32;
  if (axes == 2) return shares < kManyShares ? 1024 * 1024 : 512 * 512;
  return axes < 2 ? 1 << 23 : 1 << 27;
}

Candidate::Candidate(const Point4& extents, const Point4& cell, Index shares)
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

bool Candidate::is_balanced(const Point4& block) const {
  const Point4 blocks = divided_up(extents_, block);
  const Point4 in_cell = divided_up(cell_, block);
  const double mean = ratio(product(blocks), shares_);
  const Index cells = product(deal_.cells);
  const Index most = divide_up(cells, shares_) * product(in_cell);
  if (ratio(most, 1) > mean * (1 + kImbalance)) return false;
  const Index least = cells / shares_ * product(in_cell) - most_missing(blocks, in_cell);
  return ratio(least, 1) >= mean * (1 - kImbalance);
}

double Candidate::cost() const {
  const Index most = divide_up(product(deal_.cells), shares_) * product(cell_);
  const Index block = std::min(product(cell_), kLargestDefaultBlock);
  Index row = kUsualSide;
  for (int a = 0; a < kMaxRank; ++a)
    if (extents_[a] > 1) row = deal_.cells[a] > 1 ? std::min(cell_[a], kUsualSide) : kUsualSide;
  return ratio(most * shares_, product(extents_)) + faces_ + kBlockCost / ratio(block, 1) +
         kHalvingCost * std::log2(ratio(kLargestDefaultBlock, block)) + kRowCost / ratio(row, 1);
}

Index Candidate::most_missing(const Point4& blocks, const Point4& in_cell) const {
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

Point4 Candidate::sides_of(const Point4& brick, Index run, bool at_edge) const {
  Point4 sides = brick;
  for (int a = 0; at_edge && a < kMaxRank; ++a) sides[a] = (deal_.cells[a] - 1) % brick[a] + 1;
  sides[run_axis_] = std::min(divide_up(run, product(sides)), deal_.cells[run_axis_]);
  return sides;
}

double Candidate::faces_of(const Point4& brick, Index run) const {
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

Point4 Candidate::squarest_brick(Index run) const {
  const auto sides = squarest(extents_, cell_, ratio(run * product(cell_), 1));
  Point4 brick{1, 1, 1, 1};
  for (int a = 0; a < run_axis_; ++a)
    brick[a] = std::clamp<Index>(std::lround(sides[a] / ratio(cell_[a], 1)), 1, deal_.cells[a]);
  return brick;
}

void Candidate::choose_whole_runs(Index run) {
  deal_.brick = squarest_brick(run);
  deal_.run = divide_up(run, product(deal_.brick)) * product(deal_.brick);
  faces_ = faces_of(deal_.brick, deal_.run);
}

void Candidate::choose_brick(Index run) {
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

}  // namespace tarn::layout
