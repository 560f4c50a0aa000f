// What a running backup still needs of arrays that have been dropped. Each replica keeps its own,
// and saves none. A backup that finds none starts again from a new snapshot.
#pragma once

#include "store/blocks/versions.hpp"

namespace tarn::blocks {

class Remains {
 public:
  using Blocks = std::map<BlockNumber, Version>;  // All that had been written.
  using Key = std::pair<ArrayId, LogIndex>;

  explicit Remains(BlobReferences& references) : references_(references) {}

  // Keeps the array as it was at that index, or nothing if any of those versions is gone.
  void keep(Key key, const Versions& versions);
  const Blocks* find(Key key) const;
  const std::map<Key, Blocks>& all() const { return kept_; }
  // Forgets those that are not wanted, or of which a blob is missing.
  void collect(const std::function<bool(Key)>& wanted, const Versions::IsGone& is_gone);
  // Releases no blob, for the replica's references have been counted anew.
  void clear() { kept_.clear(); }

 private:
  BlobReferences& references_;
  std::map<Key, Blocks> kept_;
};

}  // namespace tarn::blocks
