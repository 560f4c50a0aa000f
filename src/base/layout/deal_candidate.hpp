// One way to deal an array's cells out to shares: its runs, its balance and its cost.
#pragma once

#include "base/layout/layout.hpp"

namespace tarn::layout {

inline constexpr Index kUsualSide = 64;  // Of a cube's blocks.

inline double ratio(Index a, Index b) { return static_cast<double>(a) / static_cast<double>(b); }

// The fewest indices in a run, by how many axes it is cut along, if a share is dealt several. The
// more shares there are, the worse a hot region can overload one, so the more halos are worth it.
Index smallest_run(std::size_t axes, Index shares);

class Candidate {
 public:
  Candidate(const Point4& extents, const Point4& cell, Index shares);

  const Point4& cell() const { return cell_; }
  // Without its cell, which is counted in blocks.
  const catalog::Deal& deal() const { return deal_; }

  // Whether shares have nearly equal numbers of blocks, if blocks have this shape.
  bool is_balanced(const Point4& block) const;

  // The busiest share's, relative to an equal share with no overheads.
  double cost() const;

 private:
  // The most blocks that one share lacks, because cells at the far edges stick out of the array.
  Index most_missing(const Point4& blocks, const Point4& in_cell) const;

  // Of a run, in cells: in a whole brick, or in the smallest, which is at the far edges.
  Point4 sides_of(const Point4& brick, Index run, bool at_edge) const;

  double faces_of(const Point4& brick, Index run) const;

  // A brick is a cross-section of a run.
  Point4 squarest_brick(Index run) const;

  void choose_whole_runs(Index run);

  // Tries a few numbers of bricks along each axis.
  void choose_brick(Index run);

  Point4 extents_;
  Point4 cell_;  // In indices.
  Index shares_;
  int run_axis_ = kMaxRank - 1;  // The last that is cut.
  catalog::Deal deal_;
  double faces_ = 0;
};

}  // namespace tarn::layout
