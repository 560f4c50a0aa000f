// The arithmetic of a catalog::Deal: from a block to its group, and from a group to its boxes.
// docs/internals/layout.md has a picture.
#pragma once

#include <vector>

#include "store/catalog/records.hpp"
#include "tarn/detail/kernel.hpp"

namespace tarn::layout {

inline Index divide_up(Index count, Index parts) { return (count + parts - 1) / parts; }

// Blocks are named by their coordinates in the grid of blocks.
class Dealer {
 public:
  // `blocks` says how many lie along each axis.
  Dealer(const catalog::LayoutSpec& spec, const detail::Point4& blocks);

  // In each round, every share is dealt one run of cells.
  Index rounds() const;
  Index round_of(const detail::Point4& block) const { return locate(block).round; }
  GroupId group_of(const detail::Point4& block) const;
  // Which of that many parts of its group a block is in.
  Index slice_of(const detail::Point4& block, Index slices) const;
  // Appends the boxes of blocks that a group is dealt in one round.
  void add_boxes(GroupId group, Index round, std::vector<detail::Lattice>& boxes) const;
  // Those that have any block, in order.
  std::vector<GroupId> groups() const;

 private:
  struct Spot {
    Index round = 0;
    Index part = 0;  // Of the round, which has one for each group.
    Index cell = 0;  // Of the round.
  };
  // A cell's blocks stand in *columns*, which are one block wide along each dealt axis.
  struct Column {
    Index number = 0;  // In row-major order.
    Index count = 1;
  };
  struct DealtAxis {
    int axis = 0;
    detail::Divisor cell;
    detail::Divisor brick;
    Index cells_after = 1;  // The product of the later axes' counts.
  };

  Spot locate(const detail::Point4& block) const;
  Column column_of(const detail::Point4& block) const;
  Index side_of_cell(int axis, Index first_block) const;
  void add_columns(const detail::Lattice& cell, Index cut,
                   std::vector<detail::Lattice>& boxes) const;
  Index cells_in(Index round) const;
  Index first_group_in(Index round) const;
  void split(detail::Lattice cells, int level, Index begin, Index end,
             std::vector<detail::Lattice>& boxes) const;

  catalog::Deal deal_;
  detail::Point4 blocks_;
  int slowest_axis_;
  Index first_share_;
  Index shares_;
  Index groups_per_share_;
  Index groups_;
  Index cells_;
  Index round_cells_;
  Index period_rounds_;  // An array that has grown past the deal's cells repeats these.
  Index cuts_ = 1;       // How many groups share each cell.
  int dealt_axes_ = 0;
  std::array<DealtAxis, kMaxRank> axes_{};
};

}  // namespace tarn::layout
