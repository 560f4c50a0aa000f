#include "store/catalog/tiers.hpp"

#include <algorithm>

#include "base/layout/layout.hpp"

namespace tarn::catalog {

GroupRange first_tier(const ClusterMap& map) { return tier_of(map, GroupId{}); }

GroupRange tier_of(const ClusterMap& map, GroupId group) {
  const std::vector<std::uint32_t>& firsts = map.splits.firsts;
  const auto next = std::ranges::upper_bound(firsts, number(group));
  if (next == firsts.end()) return map.last_tier();
  const std::uint32_t first = next == firsts.begin() ? 0 : next[-1];
  return {first, *next - first};
}

GroupRange children_of(const ClusterMap& map, GroupId group) {
  if (!is_retired(map, group)) return {};
  return heirs_of(map, group, tier_of(map, GroupId{tier_of(map, group).end()}));
}

GroupRange heirs_of(const ClusterMap& map, GroupId group, GroupRange tier) {
  if (number(group) >= tier.first) return {number(group), 1};
  const GroupRange own = tier_of(map, group);
  const std::uint32_t each = tier.count / own.count;
  return {tier.first + (number(group) - own.first) * each, each};
}

bool is_splitting(const ClusterMap& map, GroupId group) {
  return std::ranges::any_of(map.splits.under_way, [&](GroupId parent) {
    return parent == group || children_of(map, parent).contains(group);
  });
}

// Cutting each share into more groups cuts each of its groups into equal parts.
LayoutSpec in_tier(const ClusterMap& map, LayoutSpec layout, GroupRange tier) {
  if (layout.tier.first >= tier.first) return layout;
  GroupRange own = tier_of(map, GroupId{layout.tier.first});
  while (own.count < layout.group_count() && own.first < tier.first)
    own = tier_of(map, GroupId{own.end()});
  layout.groups_per_share *= tier.count / own.count;
  layout.tier.first = tier.first;
  return layout;
}

// A caller can make a layout up, so only a modest one is worked out. A true one that is larger is
// spread over all groups anyway.
std::vector<GroupId> possible_groups(const ClusterMap& map, const LayoutSpec& layout,
                                     GroupRange tier) {
  constexpr double kMostBlocks = 0x1p20;
  constexpr double kMostOfAnything = 0x1p30;
  const auto is_modest = [](const Point<kMaxRank>& sides) {
    double product = 1;
    for (const Index side : sides) product *= static_cast<double>(std::max<Index>(side, 1));
    return product <= kMostOfAnything;
  };
  const LayoutSpec spec = in_tier(map, layout, tier);
  double blocks = 1;
  for (int axis = 0; axis < kMaxRank; ++axis)
    blocks *= static_cast<double>(std::max<Index>(spec.extents[axis] / spec.block[axis], 1));
  const Deal& deal = spec.deal;
  const std::array sides{spec.block, spec.grid,  deal.cell,
                         deal.cells, deal.brick, Point<kMaxRank>{deal.run}};
  if (blocks <= kMostBlocks && spec.first_share < spec.shares &&
      std::ranges::all_of(sides, is_modest))
    return layout::Layout(spec).groups();
  std::vector<GroupId> all;
  for (std::uint32_t group = tier.first; group < tier.end(); ++group) all.push_back(GroupId{group});
  return all;
}

}  // namespace tarn::catalog
