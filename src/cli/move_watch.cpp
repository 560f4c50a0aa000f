#include "cli/move_watch.hpp"

#include <set>

#include "cli/survey.hpp"
#include "store/catalog/scarcity.hpp"

namespace tarn::cli {
namespace {

constexpr Duration kBetweenLooksAtMoves = std::chrono::seconds(3);
constexpr Duration kLongestStandstill = std::chrono::seconds(15);
// For a replacement that is due to begin, or a machine to restart.
constexpr Duration kTimeToBeginRepair = std::chrono::seconds(45);

}  // namespace

Status MoveWatch::check(Connection& connection, const catalog::ClusterMap& map) {
  const Scheduler& clock = connection.transport().scheduler();
  const Time now = clock.now();
  // A silent node is slow to ask, so none is asked while the map changes.
  if (std::exchange(version_, map.version) != map.version) {
    still_since_ = now;
    next_look_ = now + kBetweenLooksAtMoves;
  }
  if (now < next_look_) return {};

  std::set<NodeId> targets;
  for (const auto& [group, replicas] : map.moves) targets.insert(replicas.begin(), replicas.end());
  std::vector<NodeId> members(map.members.size());
  std::ranges::transform(map.members, members.begin(), &catalog::Member::id);
  std::vector<NodeId> full;
  std::vector<NodeId> silent;
  catalog::Usages usages;
  std::uint64_t copied = 0;
  for (const auto& [node, status] : connection.ask_each(members, node::GetStatus{})) {
    if (!status.ok()) silent.push_back(node);
    if (status.ok()) usages[node] = status->store.blobs.usage;
    if (!status.ok() || !targets.contains(node)) continue;
    copied += status->store.blobs.blobs_copied_in;
    if (status->store.is_full && status->store.blobs.total_missing() > 0) full.push_back(node);
  }
  // The catalog then begins no such move, unless purging deleted arrays makes the room.
  const std::uint64_t lacking = catalog::room_lacking(map, usages, map.leaving);
  if (lacking > 0 && lacking < least_lacking_) {
    least_lacking_ = lacking;
    still_since_ = now;
  }
  next_look_ = clock.now() + kBetweenLooksAtMoves;
  if (std::exchange(copied_, copied) != copied) still_since_ = now;
  if (std::exchange(hindrances_, {full, silent}) != std::pair(full, silent)) still_since_ = now;
  if (now - still_since_ < kLongestStandstill) return {};

  if (!full.empty() || lacking > 0) {
    return fault(Code::kNoSpace,
                 "there is no room on {} for the replicas that are left to move. They stay where "
                 "they are, so keep their node running. The move goes on by itself once you remove "
                 "arrays, or add disk or a node",
                 full.empty() ? "the nodes that could take them" : name_of(full));
  }
  if (silent.empty()) return {};
  if (std::exchange(reported_, silent) != silent)
    fmt::print(stderr, "Waiting for {} to answer, or to be replaced.\n", name_of(silent));
  if (now - still_since_ < repair_after_ + kTimeToBeginRepair) return {};
  return fault(Code::kUnreachable,
               "the replicas that are left can't move without {}. They stay where they are, so "
               "keep their node running. The move goes on by itself once you start what is down, "
               "or add a node in its place",
               name_of(silent));
}

}  // namespace tarn::cli
