// What one node knows of how long arrays are. A catalog that goes back may forget an extension. A
// handle from before would then read zeros that were never saved, write where nobody can read, or
// blank the rest of a block that it takes for the last.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "store/blocks/handles.hpp"
#include "store/catalog/map_cache.hpp"
#include "store/catalog/protocol.hpp"

namespace tarn::catalog {

// Arrays only grow within one era of the catalog, so what it says holds until another is heard
// of, and those that were created in it need no check. The catalog is asked before anything is
// refused. It is used on the loop, and must outlive the loop's last task.
class Lengths {
 public:
  using Then = std::function<void(const Status&)>;

  Lengths(net::Transport& transport, const MapCache& cache);

  // As blocks::CheckHandles.
  void check(blocks::Handles handles, Then then);
  // The leader, of this era, will give its next arrays these IDs.
  void note_leader(std::uint64_t era, const RangeSet& next_ids);

 private:
  bool has_room(const blocks::Handles& handles, ArrayId array, const ReadLengths::Axis& axis,
                Index claimed) const;
  void ask_catalog();
  void judge(const blocks::Handles& handles, const ReadLengths::Reply& reply, const Then& then);

  const MapCache& cache_;
  blocks::Router router_;
  std::uint64_t era_ = 0;
  RangeSet new_ids_;
  std::map<ArrayId, std::optional<ReadLengths::Axis>> known_;  // Empty if the array is gone.
  // One request to the catalog is under way at a time. These came too late for it.
  std::vector<std::pair<blocks::Handles, Then>> waiting_;
  bool asking_ = false;
};

}  // namespace tarn::catalog
