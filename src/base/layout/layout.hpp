// The arithmetic that maps an index to a block, and a block to a group.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/codec/codec.hpp"
#include "base/layout/dealer.hpp"
#include "base/status.hpp"
#include "store/catalog/records.hpp"
#include "tarn/detail/kernel.hpp"

namespace tarn::layout {

using detail::Lattice;
using detail::Point4;
using Region = Box<kMaxRank>;

// Where an element is kept. Every block has the full shape; those at the edges are padded with
// zeros.
struct Place {
  BlockNumber block = 0;
  std::uint32_t offset = 0;
};

// A group's blocks fall into this many *slices* of about equal size, so that several nodes can
// share its work. Arrays that lie beside each other are cut at about the same places. Nothing
// stored depends on it.
inline constexpr int kSlices = 16;
using Slices = std::uint16_t;  // A bit for each.
inline constexpr Slices kAllSlices = (1U << kSlices) - 1;

// Chooses the block shape, unless the domain does, and how blocks go to shares. The result is laid
// out like the largest of `others` whose axes the domain has, if that is no smaller than the
// domain. kInvalid for a domain that is negative or too large.
Result<catalog::LayoutSpec> plan(const detail::AnyDomain& domain, std::uint32_t shares,
                                 std::uint32_t groups_per_share,
                                 std::span<const catalog::LayoutSpec> others = {});
// The same for a loop, which stores nothing. So if its domain chooses no blocks, it takes those of
// any of `others` that has its extents.
Result<catalog::LayoutSpec> plan_loop(const detail::AnyDomain& domain, std::uint32_t shares,
                                      std::uint32_t groups_per_share,
                                      std::span<const catalog::LayoutSpec> others);

// The layout with `count` more indices along its first axis. Each block keeps its number and group.
// kInvalid if it can't grow, or not so far.
Result<catalog::LayoutSpec> extended(catalog::LayoutSpec spec, Index count);

// The layout, grown if it must be and can, so that it has this block. Empty if it has no such
// block, or its numbers are too large to work with, as those of a layout that a caller made up may
// be.
std::optional<catalog::LayoutSpec> reaching(catalog::LayoutSpec spec, BlockNumber block);

class Layout {
 public:
  explicit Layout(const catalog::LayoutSpec& spec);

  const catalog::LayoutSpec& spec() const { return spec_; }
  bool is_cyclic() const { return spec_.distribution == Distribution::cyclic; }
  Index size() const { return Lattice{.count = spec_.extents}.size(); }
  std::uint64_t block_count() const { return Lattice{.count = blocks_}.size(); }
  std::uint32_t block_elements() const { return Lattice{.count = spec_.block}.size(); }
  codec::BlockShape block_shape(ElementType type) const;
  // What inlined accesses use. A cyclic layout sends them all down the slow path.
  const std::array<detail::Axis, kMaxRank>& axes() const { return axes_; }

  bool contains(const Point4& index) const {
    bool inside = true;
    for (int a = 0; a < kMaxRank; ++a)
      inside &= static_cast<std::uint64_t>(index[a]) < static_cast<std::uint64_t>(spec_.extents[a]);
    return inside;
  }
  bool contains(const Region& region) const;

  // The index's row-major position in the whole domain.
  Index position_of(const Point4& index) const {
    return ((index[0] * spec_.extents[1] + index[1]) * spec_.extents[2] + index[2]) *
               spec_.extents[3] +
           index[3];
  }

  Place place_of(const Point4& index) const {
    if (is_cyclic()) [[unlikely]]
      return cyclic_place_of(index);
    Place place;
    for (int a = 0; a < kMaxRank; ++a) {
      const std::uint64_t block = axes_[a].block_extent.divide(index[a]);
      place.block += block * axes_[a].block_stride;
      place.offset += (index[a] - block * spec_.block[a]) * axes_[a].element_stride;
    }
    return place;
  }
  // Its offset plus shift_of() its block, unless the layout is cyclic.
  std::uint64_t shifted_place_of(const Point4& index) const {
    std::uint64_t place = 0;
    for (int a = 0; a < kMaxRank; ++a) place += index[a] * axes_[a].element_stride;
    return place;
  }
  Point4 index_of(Place place) const;

  // The indices that a block holds, without its padding. In a cyclic layout there may be none.
  Lattice indices_of(BlockNumber block) const;
  // What to subtract from a block's address, in elements, so that an array's indices apply to it.
  std::uint64_t shift_of(BlockNumber block) const;

  GroupId group_of(BlockNumber block) const;
  // It does not change as the array grows.
  Slices slice_of(BlockNumber block) const;
  // The groups that hold any block, in order.
  std::vector<GroupId> groups() const;

  // A group's blocks, in the order that loops take them, as stretches of the grid of blocks. None
  // is empty.
  std::vector<detail::Stretch> blocks_of(GroupId group) const;
  std::vector<detail::Stretch> blocks_of(GroupId group, Slices slices) const;
  // Up to `before` of the blocks that come before this one in that order, the block itself, and up
  // to `after` of those that follow.
  std::vector<BlockNumber> blocks_around(BlockNumber block, Index before, Index after) const;
  // The usual extents of the boxes that one share has, in indices.
  Point4 box_extents() const;
  BlockNumber block_at(const Point4& coordinates) const;

  // The blocks that hold any part of a region, in order.
  std::vector<BlockNumber> blocks_in(const Region& region) const;

  // Such as "(3, 4)".
  std::string text_of(const Point4& index) const;

 private:
  Place cyclic_place_of(const Point4& index) const;
  Point4 coordinates_of(BlockNumber block) const;
  Lattice blocks_of_share(const Point4& share) const;
  Index slice_in_grid(const Point4& at) const;  // Counted through all groups.
  detail::Stretch blocks_in_grid(GroupId group) const;
  std::vector<detail::Stretch> blocks_of(GroupId group, Index first_round, Index end_round) const;

  catalog::LayoutSpec spec_;
  Point4 blocks_{};  // How many lie along each axis.
  std::array<detail::Axis, kMaxRank> axes_{};
  std::array<detail::Divisor, kMaxRank> block_strides_{};
  std::optional<Dealer> dealer_;
};

}  // namespace tarn::layout
