// What one node knows of how long arrays are. A catalog that goes back may forget an extension, and
// a write through a handle from before must not be acknowledged where nobody can read it.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "store/catalog/map_cache.hpp"
#include "store/catalog/protocol.hpp"

namespace tarn::catalog {

// Arrays only grow within one era of the catalog, so what it says holds until another is heard
// of, and those that were created in it need no check. The catalog is asked before anything is
// refused. It is used on the loop, and must outlive the loop's last task.
class Lengths {
 public:
  // For each array, the number after that of its last block.
  using Ends = std::map<ArrayId, BlockNumber>;
  using Then = std::function<void(const Status&)>;

  Lengths(net::Transport& transport, const MapCache& cache);

  // Calls `then`, on the spot if it can. kDenied if an array is shorter, kBusy, and kNoMajority if
  // the catalog doesn't answer.
  void check(Ends written, Then then);
  // The leader, of this era, will give its next arrays these IDs.
  void note_leader(std::uint64_t era, const RangeSet& next_ids);

 private:
  void ask_catalog();

  blocks::Router router_;
  std::uint64_t era_ = 0;
  RangeSet new_ids_;
  Ends known_;
  // One request to the catalog is under way at a time. These came too late for it.
  std::vector<std::pair<Ends, Then>> waiting_;
  bool asking_ = false;
};

}  // namespace tarn::catalog
