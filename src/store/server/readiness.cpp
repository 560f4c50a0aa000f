#include "store/server/readiness.hpp"

#include "store/catalog/placement.hpp"
#include "store/catalog/rights.hpp"
#include "store/catalog/topology.hpp"

namespace tarn::server {
namespace {

constexpr Duration kPause = std::chrono::milliseconds(250);

}  // namespace

void Readiness::confirm_map() {
  catalog_.rights().check({}, {.newest_map = true}, [this](const Status& heard) {
    knows_map_ = heard.ok();
    if (!knows_map_) scheduler_.after(kPause, [this] { confirm_map(); });
  });
}

std::set<GroupId> Readiness::incomplete() {
  const catalog::ClusterMap& map = catalog_.map();
  std::set<GroupId> groups;
  // An emptied node knows nothing of a group that had moved to it, until its leader calls.
  for (const GroupId group : catalog::all_groups(map)) {
    if (catalog::contains(catalog::holders_of(map, group), self_)) groups.insert(group);
  }
  const std::set<GroupId> lack_blocks = blocks_.incomplete();
  for (const replication::ReplicaStatus& replica : host_.status()) {
    if (replica.role == replication::Role::kRecovering) {
      groups.insert(replica.group);
    } else if (!lack_blocks.contains(replica.group) || is_only_coming(replica)) {
      groups.erase(replica.group);
    }
  }
  if (!knows_map_) groups.insert(kCatalogGroup);
  return groups;
}

// Nothing rests on a learner. One that the map names is a voter that has yet to apply its
// promotion.
bool Readiness::is_only_coming(const replication::ReplicaStatus& replica) const {
  const catalog::ClusterMap& map = catalog_.map();
  return replica.role == replication::Role::kLearner && catalog::has_group(map, replica.group) &&
         !catalog::contains(catalog::replicas_of(map, replica.group), self_);
}

}  // namespace tarn::server
