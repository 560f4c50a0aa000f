#include "base/layout/layout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>

namespace tarn::layout {

std::optional<catalog::LayoutSpec> reaching(catalog::LayoutSpec spec, BlockNumber block) {
  const auto product = [](const Point4& sides) {
    double all = 1;
    for (const Index side : sides) all *= static_cast<double>(std::max<Index>(side, 1));
    return all;
  };
  const catalog::Deal& deal = spec.deal;
  const double in_round = static_cast<double>(deal.run) * spec.shares;
  const auto groups = static_cast<double>(spec.group_count());
  if (std::max({product(spec.block), product(spec.grid), product(deal.cell), product(deal.brick),
                groups, static_cast<double>(block)}) >= 0x1p32 ||
      std::max({product(spec.extents), product(deal.cells) * groups, in_round}) >= 0x1p61)
    return std::nullopt;
  if (deal.exists()) {
    const Index thickness = spec.block[kMaxRank - spec.rank];
    const Index length = spec.length();
    spec.set_length(thickness);
    const std::uint64_t in_slab = Layout(spec).block_count();
    if (in_slab == 0 || static_cast<double>(block) * static_cast<double>(thickness) >= 0x1p61)
      return std::nullopt;
    spec.set_length(std::max(length, static_cast<Index>(block / in_slab + 1) * thickness));
  }
  const std::uint64_t blocks = Layout(spec).block_count();
  return block < blocks && blocks <= UINT32_MAX ? std::optional(spec) : std::nullopt;
}

Layout::Layout(const catalog::LayoutSpec& spec) : spec_(spec) {
  Index block_stride = 1;
  Index element_stride = 1;
  for (int a = kMaxRank - 1; a >= 0; --a) {
    const Index lanes = is_cyclic() ? spec.grid[a] : 1;
    blocks_[a] = lanes * divide_up(divide_up(spec.extents[a], lanes), spec.block[a]);
    axes_[a] = {.limit = is_cyclic() ? 0 : static_cast<std::uint64_t>(spec.extents[a]),
                .block_extent = detail::Divisor::of(spec.block[a]),
                .block_stride = static_cast<std::uint32_t>(block_stride),
                .element_stride = static_cast<std::uint32_t>(element_stride)};
    block_strides_[a] = detail::Divisor::of(std::max<Index>(block_stride, 1));
    block_stride *= blocks_[a];
    element_stride *= spec.block[a];
  }
  if (spec.deal.exists()) dealer_.emplace(spec, blocks_);
}

Point4 Layout::coordinates_of(BlockNumber block) const {
  Point4 at{};
  auto rest = static_cast<Index>(block);
  for (int a = 0; a < kMaxRank - 1; ++a) {
    at[a] = static_cast<Index>(block_strides_[a].divide(rest));
    rest -= at[a] * axes_[a].block_stride;
  }
  at[kMaxRank - 1] = rest;
  return at;
}

codec::BlockShape Layout::block_shape(ElementType type) const {
  codec::BlockShape shape{.type = type};
  std::copy(spec_.block.begin(), spec_.block.end(), shape.extents.begin());
  return shape;
}

bool Layout::contains(const Region& region) const {
  for (int a = 0; a < kMaxRank; ++a)
    if (region.first[a] < 0 || region.extents[a] < 0 ||
        region.extents[a] > spec_.extents[a] - region.first[a])
      return false;
  return true;
}

// Along each axis, index i goes to lane i % grid, and each lane's indices are cut into blocks.
Place Layout::cyclic_place_of(const Point4& index) const {
  Place place;
  for (int a = 0; a < kMaxRank; ++a) {
    const Index in_lane = index[a] / spec_.grid[a];
    place.block += (in_lane / spec_.block[a] * spec_.grid[a] + index[a] % spec_.grid[a]) *
                   axes_[a].block_stride;
    place.offset += in_lane % spec_.block[a] * axes_[a].element_stride;
  }
  return place;
}

Point4 Layout::index_of(Place place) const {
  Lattice padded = indices_of(place.block);
  padded.count = spec_.block;
  return padded.at(place.offset);
}

Lattice Layout::indices_of(BlockNumber block) const {
  const Point4 at = coordinates_of(block);
  Lattice indices;
  for (int a = 0; a < kMaxRank; ++a) {
    const Index lanes = is_cyclic() ? spec_.grid[a] : 1;
    indices.first[a] = at[a] / lanes * lanes * spec_.block[a] + at[a] % lanes;
    indices.step[a] = lanes;
    indices.count[a] =
        std::clamp<Index>(divide_up(spec_.extents[a] - indices.first[a], lanes), 0, spec_.block[a]);
  }
  return indices;
}

std::uint64_t Layout::shift_of(BlockNumber block) const {
  const Point4 first = indices_of(block).first;
  std::uint64_t shift = 0;
  for (int a = 0; a < kMaxRank; ++a)
    shift += static_cast<std::uint64_t>(first[a]) * axes_[a].element_stride;
  return shift;
}

Lattice Layout::blocks_of_share(const Point4& share) const {
  Lattice blocks;
  for (int a = 0; a < kMaxRank; ++a) {
    if (spec_.distribution == Distribution::block) {
      blocks.first[a] = divide_up(share[a] * blocks_[a], spec_.grid[a]);
      blocks.count[a] = divide_up((share[a] + 1) * blocks_[a], spec_.grid[a]) - blocks.first[a];
    } else {
      blocks.first[a] = share[a];
      blocks.step[a] = spec_.grid[a];
      blocks.count[a] = divide_up(blocks_[a] - share[a], spec_.grid[a]);
    }
  }
  return blocks;
}

GroupId Layout::group_of(BlockNumber block) const {
  const Point4 at = coordinates_of(block);
  const GroupId in_tier =
      dealer_ ? dealer_->group_of(at) : static_cast<GroupId>(slice_in_grid(at) / kSlices);
  return GroupId{spec_.tier.first + number(in_tier)};
}

Slices Layout::slice_of(BlockNumber block) const {
  const Point4 at = coordinates_of(block);
  return 1U << (dealer_ ? dealer_->slice_of(at, kSlices) : slice_in_grid(at) % kSlices);
}

// A share's blocks go to its groups in equal row-major runs.
Index Layout::slice_in_grid(const Point4& at) const {
  Point4 share{};
  for (int a = 0; a < kMaxRank; ++a)
    share[a] = spec_.distribution == Distribution::block ? at[a] * spec_.grid[a] / blocks_[a]
                                                         : at[a] % spec_.grid[a];
  const Lattice blocks = blocks_of_share(share);
  Index share_number = 0;
  Index position = 0;
  for (int a = 0; a < kMaxRank; ++a) {
    share_number = share_number * spec_.grid[a] + share[a];
    position = position * blocks.count[a] + (at[a] - blocks.first[a]) / blocks.step[a];
  }
  const Index slices = Index{spec_.groups_per_share} * kSlices;
  return (spec_.first_share + share_number) % spec_.shares * slices +
         static_cast<Index>(__int128_t{position} * slices / blocks.size());
}

// An array that was restored from a larger cluster may have a grid that goes round the shares more
// than once. The groups' numbers then count on, round after round.
detail::Stretch Layout::blocks_in_grid(GroupId group) const {
  const Lattice grid{.count = spec_.grid};
  const Index share = number(group) / spec_.groups_per_share;
  const Index share_number =
      share - share % spec_.shares + (share + spec_.shares - spec_.first_share) % spec_.shares;
  if (share_number >= grid.size()) return {};
  const Lattice blocks = blocks_of_share(grid.at(share_number));
  const Index part = number(group) % spec_.groups_per_share;
  const Index begin = divide_up(part * blocks.size(), spec_.groups_per_share);
  return {blocks, begin, divide_up((part + 1) * blocks.size(), spec_.groups_per_share) - begin};
}

std::vector<detail::Stretch> Layout::blocks_of(GroupId group) const {
  return blocks_of(group, 0, dealer_ ? dealer_->rounds() : 1);
}

std::vector<detail::Stretch> Layout::blocks_of(GroupId group, Slices slices) const {
  if (slices == kAllSlices) return blocks_of(group);
  std::vector<detail::Stretch> chosen;
  for (const detail::Stretch& blocks : blocks_of(group)) {
    bool goes_on = false;
    for (Index k = 0; k < blocks.count; ++k) {
      const bool is_chosen = (slice_of(block_at(blocks.at(k))) & slices) != 0;
      if (is_chosen && !goes_on) chosen.push_back({blocks.lattice, blocks.begin + k});
      if (is_chosen) ++chosen.back().count;
      goes_on = is_chosen;
    }
  }
  return chosen;
}

std::vector<detail::Stretch> Layout::blocks_of(GroupId group, Index first_round,
                                               Index end_round) const {
  if (number(group) < spec_.tier.first) return {};
  group = GroupId{number(group) - spec_.tier.first};
  if (!dealer_) {
    if (number(group) >= spec_.group_count()) return {};
    std::vector<detail::Stretch> stretches;
    const Index rounds = divide_up(Lattice{.count = spec_.grid}.size(), Index{spec_.shares});
    for (Index round = 0; round < rounds; ++round) {
      const auto again = static_cast<GroupId>(number(group) + round * spec_.group_count());
      if (const detail::Stretch blocks = blocks_in_grid(again); blocks.count > 0)
        stretches.push_back(blocks);
    }
    return stretches;
  }
  std::vector<Lattice> boxes;
  for (Index round = first_round; round < end_round; ++round)
    dealer_->add_boxes(group, round, boxes);
  std::vector<detail::Stretch> stretches;
  stretches.reserve(boxes.size());
  for (const Lattice& box : boxes) stretches.push_back({box, 0, box.size()});
  return stretches;
}

// It looks no further than the rounds on either side.
std::vector<BlockNumber> Layout::blocks_around(BlockNumber block, Index before, Index after) const {
  const Point4 at = coordinates_of(block);
  const Index round = dealer_ ? dealer_->round_of(at) : 0;
  const auto stretches = blocks_of(group_of(block), std::max<Index>(round - 1, 0), round + 2);
  Index place = 0;
  for (const detail::Stretch& stretch : stretches) {
    const Lattice& box = stretch.lattice;
    Index position = 0;
    bool inside = true;
    for (int a = 0; a < kMaxRank; ++a) {
      const Index steps = (at[a] - box.first[a]) / box.step[a];
      inside &= steps >= 0 && steps < box.count[a];
      position = position * box.count[a] + steps;
    }
    place += inside ? position - stretch.begin : stretch.count;
    if (inside) break;
  }
  std::vector<BlockNumber> blocks;
  for (const detail::Stretch& stretch : stretches) {
    const Index end = std::min(place + after + 1, stretch.count);
    for (Index k = std::max<Index>(place - before, 0); k < end; ++k)
      blocks.push_back(block_at(stretch.at(k)));
    place -= stretch.count;
  }
  return blocks;
}

Point4 Layout::box_extents() const {
  const catalog::Deal& deal = spec_.deal;
  Point4 box = spec_.block;
  Index bricks = divide_up(deal.run, Lattice{.count = deal.brick}.size());
  for (int a = kMaxRank - 1; a >= 0; --a) {
    if (!dealer_) {
      if (spec_.distribution == Distribution::block || spec_.grid[a] == 1)
        box[a] *= divide_up(blocks_[a], spec_.grid[a]);
    } else if (deal.cell[a] == 0) {
      box[a] *= blocks_[a];
    } else {
      box[a] *= deal.cell[a] * deal.brick[a] * bricks;
      bricks = divide_up(bricks, divide_up(deal.cells[a], deal.brick[a]));
    }
    box[a] = std::min(box[a], spec_.extents[a]);
  }
  return box;
}

std::vector<GroupId> Layout::groups() const {
  std::vector<GroupId> groups = dealer_ ? dealer_->groups() : std::vector<GroupId>{};
  for (std::uint32_t group = 0; !dealer_ && group < spec_.group_count(); ++group)
    if (!blocks_of(GroupId{spec_.tier.first + group}).empty()) groups.push_back(GroupId{group});
  for (GroupId& group : groups) group = GroupId{spec_.tier.first + number(group)};
  return groups;
}

BlockNumber Layout::block_at(const Point4& coordinates) const {
  BlockNumber block = 0;
  for (int a = 0; a < kMaxRank; ++a) block += coordinates[a] * axes_[a].block_stride;
  return block;
}

std::vector<BlockNumber> Layout::blocks_in(const Region& region) const {
  std::array<std::vector<Index>, kMaxRank> along;
  Lattice choices;
  for (int a = 0; a < kMaxRank; ++a) {
    const Index lanes = is_cyclic() ? spec_.grid[a] : 1;
    const Index end = region.first[a] + region.extents[a];
    for (Index start = region.first[a]; start < std::min(end, region.first[a] + lanes); ++start) {
      const Index last = start + (end - 1 - start) / lanes * lanes;
      for (Index run = start / lanes / spec_.block[a]; run <= last / lanes / spec_.block[a]; ++run)
        along[a].push_back(run * lanes + start % lanes);
    }
    std::sort(along[a].begin(), along[a].end());
    choices.count[a] = std::ssize(along[a]);
  }
  std::vector<BlockNumber> blocks;
  for (Index position = 0; position < choices.size(); ++position) {
    const Point4 at = choices.at(position);
    blocks.push_back(
        block_at({along[0][at[0]], along[1][at[1]], along[2][at[2]], along[3][at[3]]}));
  }
  return blocks;
}

std::string Layout::text_of(const Point4& index) const {
  return fmt::format("({})", fmt::join(index.end() - spec_.rank, index.end(), ", "));
}

}  // namespace tarn::layout
