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
    if (!knows_map_) return scheduler_.after(kPause, [this] { confirm_map(); });
    for (const auto& [group, replicas] : catalog_.map().moves) {
      maybe_left_here_.insert(group);
      rule_out(group);
    }
  });
}

// A move that was redirected may have left a voter here, which the map does not name.
void Readiness::rule_out(GroupId group) {
  catalog_.has_left(group, self_, [this, group](const Result<bool>& left) {
    if ((left.ok() && *left) || !catalog_.map().moves.contains(group)) {
      maybe_left_here_.erase(group);
    } else {
      scheduler_.after(kPause, [this, group] { rule_out(group); });
    }
  });
}

std::set<GroupId> Readiness::incomplete() {
  const catalog::ClusterMap& map = catalog_.map();
  std::set<GroupId> groups = maybe_left_here_;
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
