// Has the groups refuse writes to coordinates, which many users' arrays and tags may come to share.
#pragma once

#include <set>
#include <vector>

#include "store/blocks/router.hpp"
#include "store/catalog/replica.hpp"

namespace tarn::catalog {

// Works only on the catalog's leader.
class Freezer {
 public:
  using Then = std::function<void(const Status&)>;

  Freezer(Replica& replica, blocks::Router& router) : replica_(replica), router_(router) {}

  // Freezes those that an edit would put to use, before it is logged. It calls `then` on the spot
  // if it can, and with kBusy if some group of theirs doesn't serve.
  void prepare_for(const entry::Apply& entry, const Then& then);
  // Freezes all that are in use, as earlier releases did not. It is called every few seconds.
  void tidy();

 private:
  void freeze(const std::vector<const ArrayInfo*>& coordinates, const Then& then);

  Replica& replica_;
  blocks::Router& router_;
  std::set<ArrayId> frozen_;
  std::uint64_t as_of_ = 0;  // In changes of doubt. A group that has gone back may have forgotten.
};

}  // namespace tarn::catalog
