// The two states that the caller and a worker have in common without being told.
#pragma once

#include "globals/changes.hpp"

namespace tarn::globals {

struct Start {
  // The globals before the static initialisers, but with the pointers that those stored to things
  // which can't travel, such as open files.
  Snapshot loaded;
  // The globals after the initialisers, and then `blocks`.
  Snapshot started;
  // The heap blocks that the globals led to, sorted. They are never freed.
  std::vector<Range> blocks;
  // What this process counts from, if it is the caller.
  Origin origin = Origin::kStarted;

  const Snapshot& at(Origin which) const { return which == Origin::kLoaded ? loaded : started; }
};

// Valid after mark_start().
const Start& start();

}  // namespace tarn::globals
