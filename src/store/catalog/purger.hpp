// Decides when deleted arrays go for good.
#pragma once

#include <set>
#include <vector>

#include "store/catalog/janitor.hpp"

namespace tarn::catalog {

// From the catalog's leader to every node. Gives ServiceOptions::disk_was_short_lately.
struct WasShortOfRoom {
  static constexpr net::Method kMethod = 454;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;

  TARN_FIELDS()
};

// Works only on the catalog's leader.
class Purger {
 public:
  Purger(net::Transport& transport, Replica& replica, Janitor& janitor, Duration keep_for)
      : transport_(transport),
        scheduler_(transport.scheduler()),
        replica_(replica),
        janitor_(janitor),
        keep_for_(keep_for) {}

  // For an edit that is about to be logged.
  entry::Apply::Keeping keeping() const;
  // Call it after each round of probes, with the median of the nodes' wall clocks.
  void tidy(std::uint32_t nodes_s, bool is_room_needed);
  // Does what a MakeRoom message asks. Some node must bear out a user's word. The operator, who may
  // remove any array, needs no witness, and so gets room under a quota that no node can see.
  void make_room_for(const std::string& user, Done<bool> done);

 private:
  void ask_nodes();
  void make_room(Done<bool> done);
  void purge(std::set<ArrayId> arrays, Done<bool> done);
  // Whether some node may be about to free the blobs of purged arrays.
  bool is_freeing();

  net::Transport& transport_;
  Scheduler& scheduler_;
  Replica& replica_;
  Janitor& janitor_;
  Duration keep_for_;
  std::uint32_t nodes_s_ = 0;
  std::set<ArrayId> undropped_;  // Of those that it has purged.
  Time freed_by_{};
  bool is_asking_ = false;
  std::vector<Done<bool>> unasked_;  // Answers that are on their way may be too old for these.
};

}  // namespace tarn::catalog
