// An array as one replica can tell it at an index. It lasts until the replica next changes.
#pragma once

#include "store/blocks/replica.hpp"

namespace tarn::blocks {

class ArrayView {
 public:
  // Only a backup sees an array that has been dropped. The faults are those of Read.
  static Result<ArrayView> of(const Replica& replica, ArrayId array, LogIndex at, bool for_backup);

  // kSnapshotLost if it has been collected.
  Result<Version> version_of(BlockNumber block) const;
  // Up to `count` blocks, in order. None that had been written is left out.
  std::vector<BlockNumber> written_from(BlockNumber first, std::size_t count) const;

 private:
  ArrayView(const Replica& replica, ArrayId array, LogIndex at, const Remains::Blocks* remains)
      : replica_(&replica), array_(array), at_(at), remains_(remains) {}

  const Replica* replica_;
  ArrayId array_;
  LogIndex at_;
  const Remains::Blocks* remains_;
};

Status version_is_gone(GroupId group, BlockKey key, LogIndex at);

}  // namespace tarn::blocks
