#include "store/replication/backup_ages.hpp"

#include <algorithm>

namespace tarn::replication {

BackupAges::BackupAges(NodeId self, const Entries& entries, LogIndex commit)
    : others_(entries.members().voters) {
  if (std::erase(others_, self) == 0) others_.clear();
  for (const auto& [index, era] : entries.lineage().eras) {
    last_ = index;
    if (index > commit) continue;
    for (const NodeId voter : era.cause.restarted) last_restarts_[voter] = index;
  }
}

BackupEras BackupAges::own_for(NodeId asker) const {
  return {last_, last_restarts_.contains(asker) ? last_restarts_.at(asker) : 0};
}

bool BackupAges::lacks_a_restart() const {
  return std::ranges::any_of(others_, [this](NodeId voter) {
    return heard_.contains(voter) && heard_.at(voter).last_restart > last_;
  });
}

bool BackupAges::is_as_old_as_all() const {
  return !others_.empty() && std::ranges::all_of(others_, [this](NodeId voter) {
    return heard_.contains(voter) && heard_.at(voter).last <= last_;
  });
}

}  // namespace tarn::replication
