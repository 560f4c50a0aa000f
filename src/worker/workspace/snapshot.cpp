#include "worker/workspace/snapshot.hpp"

#include <algorithm>

namespace tarn::workspace {

Snapshot::Snapshot(WorkspaceSpec spec, HomeTable homes)
    : spec_(std::move(spec)), homes_(std::move(homes)) {
  for (const ArraySpec& array : spec_.arrays) {
    arrays_.resize(std::max<std::size_t>(arrays_.size(), array.slot + 1));
    arrays_[array.slot] = std::make_unique<OpenArray>(array);
  }
}

std::optional<LogIndex> Snapshot::index_of(GroupId group) const {
  const auto found =
      std::ranges::lower_bound(spec_.indices, group, {}, &std::pair<GroupId, LogIndex>::first);
  if (found == spec_.indices.end() || found->first != group) return std::nullopt;
  return found->second;
}

std::optional<NodeId> Snapshot::home_of(const BlockKey& key) const {
  const auto [slot, block] = key;
  const layout::Layout& layout = array(slot)->layout;
  const GroupId group = layout.group_of(block);
  if (!index_of(group)) return std::nullopt;
  return homes_.apart.empty() ? homes_.home_of(group) : homes_.home_of(layout, block);
}

}  // namespace tarn::workspace
