#include "store/replication/backup_ages.hpp"

#include <algorithm>

namespace tarn::replication {

BackupAges::BackupAges(NodeId self, const Entries& entries, LogIndex commit)
    : others_(entries.members().voters) {
  if (std::erase(others_, self) == 0) others_.clear();
  for (const auto& [index, era] : entries.lineage().eras) {
    own_.last = index;
    if (era.cause.is_restart_of_all && index <= commit) own_.last_restart = index;
  }
}

bool BackupAges::lacks_a_restart() const {
  return std::ranges::any_of(others_, [this](NodeId voter) {
    return heard_.contains(voter) && heard_.at(voter).last_restart > own_.last;
  });
}

bool BackupAges::is_as_old_as_all() const {
  return !others_.empty() && std::ranges::all_of(others_, [this](NodeId voter) {
    return heard_.contains(voter) && heard_.at(voter).last <= own_.last;
  });
}

}  // namespace tarn::replication
