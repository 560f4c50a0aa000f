// Tells whether two logs of a group can be of one history. They are not if one is another
// cluster's, or is from a backup that the cluster has since gone back behind.
#pragma once

#include "store/replication/entries.hpp"

namespace tarn::replication {

// What one log says about another. Each overrides those before it.
enum class Likeness : std::uint8_t {
  kNone,           // There is nothing to compare.
  kShorter,        // It ends before the other's last commit.
  kCompatible,     // They have no command in common.
  kAlike,          // They have the same command in the same place.
  kContradictory,  // No one history could have made both.
};

Excerpt excerpt_of(const Entries& entries, LogIndex commit);

// Logs of different epochs give kNone, unless the earlier has writes that the later has lost.
Likeness compare(const Entries& entries, LogIndex commit, const Excerpt& theirs);

}  // namespace tarn::replication
