#include "worker/workspace/snapshot.hpp"

namespace tarn::workspace {

std::span<const Guest> guests_in(std::span<const Guest> guests, GroupId group) {
  return {std::ranges::lower_bound(guests, group, {}, &Guest::group),
          std::ranges::upper_bound(guests, group, {}, &Guest::group)};
}

const Home* Snapshot::home_of(const layout::Layout& layout, BlockNumber block) const {
  const GroupId group = layout.group_of(block);
  const Home* const home = home_of(group);
  if (home == nullptr || spec_.guests.empty()) return home;
  const std::span<const Guest> others = guests_in(guests(), group);
  const layout::Slices slice = others.empty() ? 0 : layout.slice_of(block);
  for (const Guest& guest : others)
    if ((guest.slices & slice) != 0) return &guest.home;
  return home;
}

std::uint8_t Snapshot::place_among_homes(GroupId group, NodeId node) const {
  std::uint8_t place = 0;
  for (const Guest& guest : guests_in(guests(), group)) {
    ++place;
    if (guest.home.node == node) return place;
  }
  return 0;
}

void Snapshot::move_homes(NodeId from, NodeId to) {
  WorkspaceSpec moved{.homes = latest().homes, .guests = latest().guests};
  bool has_moved = false;
  const auto move = [&](Home& home) {
    has_moved |= home.node == from;
    if (home.node == from) home.node = to;
  };
  for (auto& [group, home] : moved.homes) move(home);
  for (Guest& guest : moved.guests) move(guest.home);
  if (has_moved) latest_ = &later_.emplace_back(std::move(moved));
}

}  // namespace tarn::workspace
