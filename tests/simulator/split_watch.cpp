#include "simulator/split_watch.hpp"

#include <algorithm>

namespace tarn::sim {

void SplitWatch::look() {
  const catalog::ClusterMap& map = cluster_.map();
  for (const GroupId parent : map.splits.under_way)
    if (!ended_.contains(parent)) parents_.insert(parent);
  for (const GroupId parent : std::set(parents_)) {
    if (has_ended(parent)) ended_.insert(parents_.extract(parent));
    const catalog::GroupRange children = catalog::children_of(map, parent);
    for (std::uint32_t id = children.first; id < children.end(); ++id) {
      look_at(parent, GroupId{id});
      const std::size_t born = used_[GroupId{id}].size();
      if (!map.splits.under_way.contains(parent) && born < 2)
        ledger_.violate("the split of group {} was recorded when group {} had {} replicas",
                        number(parent), id, born);
      const std::size_t whole = were_whole_[GroupId{id}].size();
      if (!parents_.contains(parent) && whole < 2)
        ledger_.violate("the split of group {} ended when group {} had {} whole replicas",
                        number(parent), id, whole);
    }
  }
}

bool SplitWatch::has_ended(GroupId parent) const {
  return std::ranges::any_of(cluster_.nodes(), [&](NodeId node) {
    const server::Server* const server = cluster_.server(node);
    if (server == nullptr) return false;
    const blocks::Estate estate = server->estates()[parent];
    return estate.children.count > 0 && !estate.is_unsettled;
  });
}

void SplitWatch::look_at(GroupId parent, GroupId child) {
  for (const NodeId node : cluster_.nodes()) {
    const server::Server* const server = cluster_.server(node);
    if (server != nullptr && server->host().applied_index(child) > 0)
      used_[child][node] = server->blobs_in_use(child);
  }
  for (const auto& [node, blobs] : used_[child]) {
    const auto lacks = [&, node = node](const BlobId& blob) {
      const auto had = [&](NodeId other) { return cluster_.has_stored(other, parent, blob); };
      return !cluster_.has_stored(node, child, blob) && std::ranges::any_of(cluster_.nodes(), had);
    };
    if (std::ranges::none_of(blobs, lacks)) were_whole_[child].insert(node);
  }
}

}  // namespace tarn::sim
