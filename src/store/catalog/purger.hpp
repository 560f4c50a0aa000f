// Decides when deleted arrays go for good.
#pragma once

#include <set>

#include "store/catalog/janitor.hpp"

namespace tarn::catalog {

// Works only on the catalog's leader.
class Purger {
 public:
  Purger(Scheduler& scheduler, Replica& replica, Janitor& janitor, Duration keep_for)
      : scheduler_(scheduler), replica_(replica), janitor_(janitor), keep_for_(keep_for) {}

  // For an edit that is about to be logged.
  entry::Apply::Keeping keeping() const;
  // Call it after each round of probes, with the median of the nodes' wall clocks.
  void tidy(std::uint32_t nodes_s, bool is_room_needed);
  // Does what a MakeRoom message asks.
  void make_room(Done<bool> done);

 private:
  void purge(std::set<ArrayId> arrays, Done<bool> done);
  // Whether some node may be about to free the blobs of purged arrays.
  bool is_freeing();

  Scheduler& scheduler_;
  Replica& replica_;
  Janitor& janitor_;
  Duration keep_for_;
  std::uint32_t nodes_s_ = 0;
  std::set<ArrayId> undropped_;  // Of those that it has purged.
  Time freed_by_{};
};

}  // namespace tarn::catalog
