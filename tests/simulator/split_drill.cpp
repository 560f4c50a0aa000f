// The drill in which disks fail or fill, or a rack fails, while groups split.
#include "simulator/drills.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/planner.hpp"
#include "store/catalog/racks.hpp"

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
  if (random_.chance(0.35)) return lose_rack_in_split(voters[0]);
  return random_.chance(0.3) ? split_on_full_disks(voters) : lose_disk_in_split(parent, voters);
}

bool Drills::begin_split(const std::vector<std::string>& racks) {
  while (cluster_.map().last_tier().first == 0 && catalog::children_wanted(cluster_.map()) == 1) {
    catalog::Member added = cluster_.add_machine();
    if (!racks.empty()) added.rack = random_.pick(racks);
    cluster_.start(added.id);
    if (!change_members(added, std::nullopt)) return false;
  }
  // A split waits for moves, which may wait for room.
  if (!world_.run_until([&] { return cluster_.map().last_tier().first > 0; }, 90s) &&
      cluster_.map().moves.empty())
    ledger_.violate("no split began");
  return !ledger_.violation();
}

// A step is any event.
void Drills::take_steps(unsigned most_doublings) {
  const std::uint64_t end = world_.timeline().events_run() +
                            random_.below(std::uint64_t{1} << random_.between(1, most_doublings));
  world_.run_until([&] { return world_.timeline().events_run() >= end; }, 20s);
}

// The added nodes stand in the old racks, so the moves after the split are within and between them.
bool Drills::lose_rack_in_split(NodeId voter) {
  if (catalog::count_racks(cluster_.map()) < catalog::kRacksToLoseOne ||
      !catalog::crowded_groups(cluster_.map()).empty())
    return true;
  const std::string rack = catalog::find_member(cluster_.map(), voter)->rack;
  if (!begin_split({rack, rack, random_.pick(cluster_.map().members).rack})) return false;
  if (random_.chance(0.3)) world_.run_until([&] { return !cluster_.map().moves.empty(); }, 10s);
  take_steps(12);
  ledger_.reach(cluster_.map().splits.under_way.empty() ? "drill: rack lost after a split"
                                                        : "drill: rack lost in mid-split");
  std::vector<NodeId> failed;
  for (const catalog::Member& member : cluster_.map().members)
    if (member.rack == rack) failed.push_back(member.id);
  return do_without(failed);
}

// In half of the runs another voter goes down first, and returns only with the emptied one.
bool Drills::lose_disk_in_split(GroupId parent, const std::vector<NodeId>& voters) {
  // Damage that a log may still hide would make a second loss.
  if (workload_.plan.has(Fault::kCorruptSector)) return true;
  if (!begin_split()) return false;
  take_steps(12);
  bool has_missed = false;
  if (random_.chance(0.5)) {
    has_missed = cluster_.server(voters[1])->estates()[parent].is_undivided;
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
  return !has_missed || needs_no_loss();
}

// With every node up and one disk lost, each group serves, or waits for a plain `tarn recover`.
bool Drills::needs_no_loss() {
  audit_.set_operator_away(true);
  world_.run_for(2s);  // A leader that is left steps down.
  const auto is_stuck = [&](GroupId group) {
    for (const NodeId node : members()) {
      if (cluster_.server(node) == nullptr) continue;
      for (const replication::ReplicaStatus& replica : cluster_.server(node)->host().status()) {
        if (replica.group == group &&
            (replica.role == replication::Role::kLeader || replica.awaits_operator))
          return false;
      }
    }
    return true;
  };
  for (const Duration limit = world_.now() + 30s;
       !ledger_.violation() && std::ranges::any_of(catalog::all_groups(cluster_.map()), is_stuck);
       world_.run_for(200ms)) {
    if (world_.now() < limit) continue;
    ledger_.violate("after the loss of one disk, only --accept-loss is left for some group");
    cluster_.log_status();
  }
  audit_.set_operator_away(false);
  return !ledger_.violation();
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
