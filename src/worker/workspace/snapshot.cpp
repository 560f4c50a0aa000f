#include "worker/workspace/snapshot.hpp"

#include <algorithm>

namespace tarn::workspace {

Snapshot::Snapshot(WorkspaceSpec spec, HomeTable homes)
    : spec_(std::move(spec)), latest_(&tables_.emplace_back(std::move(homes))) {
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
  const HomeTable& table = homes();
  return table.apart.empty() ? table.home_of(group) : table.home_of(layout, block);
}

void Snapshot::set_homes(HomeTable homes) {
  TARN_CHECK(homes.epoch > this->homes().epoch);
  latest_ = &tables_.emplace_back(std::move(homes));
}

}  // namespace tarn::workspace
