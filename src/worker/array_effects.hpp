// What a launch, or a whole step, has read and written.
#pragma once

#include <set>

#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

struct ArrayEffects {
  blocks::BlockSets read;
  blocks::BlockSets overwritten;  // In full.
  std::set<GroupId> groups_written;
  std::set<ArrayId> arrays_written;
  TARN_FIELDS(read, overwritten, groups_written, arrays_written)

  void add(ArrayEffects other);
};

void add_to(blocks::BlockSets& sets, const blocks::BlockSets& more);

}  // namespace tarn::worker
