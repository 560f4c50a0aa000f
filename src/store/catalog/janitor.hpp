// Drops removed arrays from the data groups, and sweeps away what has expired.
#pragma once

#include <map>
#include <vector>

#include "store/blocks/router.hpp"
#include "store/catalog/replica.hpp"

namespace tarn::catalog {

// Works only on the catalog's leader.
class Janitor {
 public:
  Janitor(net::Transport& transport, Replica& replica, const MapCache& cache);

  // Does what a FinishRemoval message asks.
  void finish_removal(ArrayId array, Done<> done);

  // Takes up the removals that nobody is finishing, and sweeps if there is need.
  void tidy();

 private:
  void drop_everywhere(ArrayId array);
  void report(ArrayId array, const Status& status);

  Scheduler& scheduler_;
  Replica& replica_;
  blocks::Router router_;
  std::map<ArrayId, std::vector<Done<>>> waiting_;  // For each array that is being dropped.
};

}  // namespace tarn::catalog
