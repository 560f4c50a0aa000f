#include "placement/home_table.hpp"

#include <algorithm>
#include <span>

namespace tarn::placement {
namespace {

using Apart = std::pair<GroupId, SliceHome>;

std::span<const Apart> slices_apart_in(const HomeTable& table, GroupId group) {
  return {std::ranges::lower_bound(table.apart, group, {}, &Apart::first),
          std::ranges::upper_bound(table.apart, group, {}, &Apart::first)};
}

}  // namespace

NodeId HomeTable::home_of(GroupId group, layout::Slices slice) const {
  for (const auto& [same, home] : slices_apart_in(*this, group))
    if ((home.slices & slice) != 0) return home.node;
  return main[number(group) < main.size() ? number(group) : number(group) % main.size()];
}

NodeId HomeTable::home_of(const layout::Layout& layout, BlockNumber block) const {
  const GroupId group = layout.group_of(block);
  return home_of(group, slices_apart_in(*this, group).empty() ? 0 : layout.slice_of(block));
}

absl::InlinedVector<SliceHome, 3> HomeTable::homes_of(GroupId group) const {
  absl::InlinedVector<SliceHome, 3> homes{{home_of(group), layout::kAllSlices}};
  for (const auto& [same, home] : slices_apart_in(*this, group)) {
    TARN_CHECK((home.slices & ~homes.front().slices) == 0);
    homes.front().slices &= ~home.slices;
    homes.push_back(home);
  }
  return homes;
}

std::set<NodeId> HomeTable::nodes() const {
  std::set<NodeId> all(main.begin(), main.end());
  for (const auto& [group, home] : apart) all.insert(home.node);
  return all;
}

void HomeTable::add_nodes_of(GroupId group, std::set<NodeId>& nodes) const {
  for (const SliceHome& home : homes_of(group)) nodes.insert(home.node);
}

std::vector<NodeId> HomeTable::main_homes_in(const layout::Layout& layout) const {
  std::set<NodeId> homes;
  for (const GroupId group : layout.groups()) homes.insert(homes.end(), home_of(group));
  return {homes.begin(), homes.end()};
}

std::vector<detail::Stretch> HomeTable::blocks_on(NodeId node, const layout::Layout& layout) const {
  std::vector<detail::Stretch> blocks;
  for (std::uint32_t k = 0; k < layout.spec().group_count(); ++k) {
    const GroupId group{layout.spec().tier.first + k};
    layout::Slices slices = 0;
    for (const SliceHome& home : homes_of(group)) slices |= home.node == node ? home.slices : 0;
    if (slices != 0) std::ranges::copy(layout.blocks_of(group, slices), std::back_inserter(blocks));
  }
  return blocks;
}

void HomeTable::append(const HomeTable& tier) {
  for (const auto& [group, home] : tier.apart)
    apart.emplace_back(static_cast<GroupId>(main.size() + number(group)), home);
  main.insert(main.end(), tier.main.begin(), tier.main.end());
}

}  // namespace tarn::placement
