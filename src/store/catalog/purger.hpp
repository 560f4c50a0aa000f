// Decides when deleted arrays go for good.
#pragma once

#include <set>
#include <vector>

#include "store/blocks/leftovers.hpp"
#include "store/catalog/janitor.hpp"
#include "store/catalog/scarcity.hpp"
#include "store/catalog/unfinished.hpp"

namespace tarn::catalog {

// From the catalog's leader to every node. Only one that is short gives anything.
struct IsShortOfRoom {
  static constexpr net::Method kMethod = 454;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::optional<blocks::Leftovers>;

  RoomFor need = RoomFor::kUpkeep;
  std::set<ArrayId> arrays;   // Those that are deleted, or being dropped.
  bool is_for_moves = false;  // Then every node counts as short.
  ProgramClass program_class = ProgramClass::kBackground;  // Lower ones give way.
  TARN_FIELDS(need, arrays, is_for_moves, program_class)
};

// Room for a user comes from their own deleted arrays. Another's go only if they pass their owner's
// quota, for the operator or the reserved class, or for a save of a class above their owner's or by
// a user who has less on the short disks than they take. Works only on the catalog's leader.
class Purger {
 public:
  Purger(net::Transport& transport, Replica& replica, Janitor& janitor, Unfinished& unfinished,
         Duration keep_for)
      : transport_(transport),
        scheduler_(transport.scheduler()),
        replica_(replica),
        janitor_(janitor),
        unfinished_(unfinished),
        keep_for_(keep_for) {}

  // For an edit that is about to be logged.
  entry::Apply::Keeping keeping() const;
  // Call it after each round of probes.
  void tidy(bool is_room_needed);
  // Does what a MakeRoom message asks.
  void make_room_for(MakeRoom request, const std::string& user, Done<bool> done);
  // Purges some deleted arrays, if the replicas of the `unwanted` nodes would fit without them all.
  void make_room_for_moves(Usages usages, std::set<NodeId> unwanted);

 private:
  struct Pressure {
    std::set<std::string> users;   // If there are none, it is whoever holds most.
    std::set<std::string> savers;  // Those of them whose writes were refused.
    ProgramClass highest_save = ProgramClass::kBackground;
    bool is_urgent = false;  // Anybody's deleted arrays may go.
  };
  struct Asker {
    MakeRoom request;
    std::string user;
    Done<bool> done;
  };

  void ask_nodes();
  using Disks = std::map<NodeId, blocks::Leftovers>;
  void find_leftovers(IsShortOfRoom question, const std::function<void(const Disks&)>& then);
  bool is_flooded(const blocks::Leftovers& disk) const;
  void make_room(const Disks& disks, const Pressure& pressure, Done<bool> done);
  std::set<ArrayId> choose(const Disks& disks, Pressure pressure) const;
  void purge(const entry::Purge& entry, Done<bool> done);
  // Whether some node may be about to free the blobs of purged arrays.
  bool is_freeing();

  net::Transport& transport_;
  Scheduler& scheduler_;
  Replica& replica_;
  Janitor& janitor_;
  Unfinished& unfinished_;
  Duration keep_for_;
  std::map<ArrayId, std::string> undropped_;  // Of those that it has purged, with their owners.
  Time freed_by_{};
  Time next_upkeep_{};
  bool has_waited_ = false;  // In this shortage, to see whether it lasts.
  bool is_asking_ = false;
  // Answers that are on their way may be too old for these.
  std::vector<Asker> unasked_;
};

}  // namespace tarn::catalog
