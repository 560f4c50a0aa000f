// The drill in which disks fail or fill while groups split.
#include "simulator/drills.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/planner.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

bool Drills::fail_during_split() {
  if (workload_.plan.grows()) return true;
  for (const NodeId node : members()) cluster_.crash(node, true);
  cluster_.allow_splits();
  for (const NodeId node : members()) cluster_.start(node);
  if (!audit_.cluster_recovers()) return false;
  const GroupId parent = random_.pick(workload_.blocks).group_in(cluster_.map());
  const std::vector<NodeId> voters = shuffled(catalog::replicas_of(cluster_.map(), parent));
  // The cluster has grown before, and has just split without any fault.
  if (cluster_.map().last_tier().first > 0) return true;
  return random_.chance(0.3) ? split_on_full_disks(voters) : lose_disk_in_split(parent, voters);
}

bool Drills::begin_split() {
  while (cluster_.map().last_tier().first == 0 && catalog::children_wanted(cluster_.map()) == 1) {
    const catalog::Member added = cluster_.add_machine();
    cluster_.start(added.id);
    if (!change_members(added, std::nullopt)) return false;
  }
  // A split waits for moves, which may wait for room.
  if (!world_.run_until([&] { return cluster_.map().last_tier().first > 0; }, 90s) &&
      cluster_.map().moves.empty())
    ledger_.violate("no split began");
  return !ledger_.violation();
}

// A step is any event. In half of the runs another voter goes down first, and returns only with the
// emptied one.
bool Drills::lose_disk_in_split(GroupId parent, const std::vector<NodeId>& voters) {
  // Damage that a log may still hide would make a second loss.
  if (workload_.plan.has(Fault::kCorruptSector)) return true;
  if (!begin_split()) return false;
  const auto take_steps = [&](unsigned most_doublings) {
    const std::uint64_t end = world_.timeline().events_run() +
                              random_.below(std::uint64_t{1} << random_.between(1, most_doublings));
    world_.run_until([&] { return world_.timeline().events_run() >= end; }, 20s);
  };
  take_steps(12);
  if (random_.chance(0.5)) {
    const bool has_missed = cluster_.server(voters[1])->estates()[parent].is_undivided;
    ledger_.reach(has_missed ? "drill: split missed" : "drill: voter down after a split");
    cluster_.crash(voters[1], true);
    world_.run_until([&] { return !cluster_.map().moves.empty(); }, 10s);
    take_steps(13);
  }
  ledger_.reach(cluster_.map().splits.under_way.empty() ? "drill: disk lost after a split"
                                                        : "drill: disk lost in mid-split");
  cluster_.crash(voters[0], true);
  cluster_.disk(voters[0]).wipe();
  for (const NodeId node : voters) cluster_.start(node);
  return true;
}

// Two voters have each missed other blobs, and have no room for them.
bool Drills::split_on_full_disks(const std::vector<NodeId>& voters) {
  ledger_.reach("drill: split on unequally full disks");
  const auto set_room = [&](bool first, bool second) {
    for (const auto& [node, has_room] : {std::pair(voters[0], first), {voters[1], second}}) {
      cluster_.crash(node, false);
      cluster_.set_room_for_blobs(node, has_room);
      cluster_.start(node);
    }
  };
  for (const bool first : {false, true}) {
    set_room(first, !first);
    if (!audit_.everything_can_be_written()) return false;
  }
  set_room(false, false);
  if (!begin_split()) return false;
  if (!world_.run_until([&] { return cluster_.map().splits.under_way.empty(); }, 90s))
    ledger_.violate("a split on full disks never ended");
  set_room(true, true);
  return !ledger_.violation();
}

}  // namespace tarn::sim
