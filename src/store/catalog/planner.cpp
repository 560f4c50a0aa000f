#include "store/catalog/planner.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

#include "store/catalog/placement.hpp"
#include "store/catalog/racks.hpp"
#include "store/catalog/tiers.hpp"
#include "store/catalog/topology.hpp"

namespace tarn::catalog {
namespace {

using Replicas = std::vector<NodeId>;

Replicas without(Replicas replicas, NodeId node) {
  std::erase(replicas, node);
  return replicas;
}

Replicas replaced(Replicas replicas, NodeId from, NodeId to) {
  std::ranges::replace(replicas, from, to);
  return replicas;
}

class Planner {
 public:
  Planner(const ClusterMap& map, const Health& health)
      : map_(map), health_(health), topology_(map.members), groups_(all_groups(map)) {
    for (const GroupId group : groups_) count(group, 1);
    for (const auto& [group, replicas] : map.moves) {
      // Balancing, however slow, must not hold up a repair.
      const bool repairs =
          std::ranges::any_of(replicas_of(map, group), [&](NodeId node) { return unwanted(node); });
      if (repairs && can_progress(group, replicas)) ++active_;
    }
  }

  Moves plan(bool may_balance) && {
    for (const auto& [group, replicas] : map_.moves) turn_from_full(group);
    for (const GroupId group : groups_) evacuate(group);
    if (!may_balance) return std::move(planned_);
    spread_over_racks();
    if (!map_.moves.empty() || !planned_.empty() || any_holder_silent()) return std::move(planned_);
    while (active_ < kMovesAtOnce && (balance_replicas() || balance_leaders())) {
    }
    return std::move(planned_);
  }

 private:
  struct Load {
    int replicas = 0;
    int leaders = 0;
  };

  // The replicas that the group will have once every move is done.
  const Replicas& wanted(GroupId group) const {
    if (const auto move = planned_.find(group); move != planned_.end()) return move->second;
    if (const auto move = map_.moves.find(group); move != map_.moves.end()) return move->second;
    return replicas_of(map_, group);
  }

  bool holds_blocks(GroupId group) const { return map_.last_tier().contains(group); }

  void count(GroupId group, int sign) {
    if (!holds_blocks(group)) return;
    for (const NodeId node : wanted(group)) {
      loads_[node].replicas += sign;
      for (const NodeId peer : wanted(group)) shared_[{node, peer}] += sign;
    }
    loads_[wanted(group).front()].leaders += sign;
  }

  void move(GroupId group, Replicas replicas) {
    if (can_progress(group, replicas)) ++active_;
    count(group, -1);
    planned_[group] = std::move(replicas);
    count(group, 1);
  }

  bool silent(NodeId node) const { return health_.silent.contains(node); }
  bool unwanted(NodeId node) const {
    return health_.away.contains(node) || map_.leaving.contains(node);
  }
  bool usable(NodeId node) const {
    return !silent(node) && !unwanted(node) && !health_.slow.contains(node);
  }

  bool has_majority(GroupId group) const {
    const Replicas& replicas = replicas_of(map_, group);
    const auto lost = std::ranges::count_if(replicas, [&](NodeId node) { return silent(node); });
    return 2 * static_cast<std::size_t>(lost) < replicas.size();
  }

  // Whether the node would have to copy the group's blobs, and has no room for them.
  bool lacks_room(GroupId group, NodeId node) const {
    return holds_blocks(group) && health_.full.contains(node) &&
           !contains(replicas_of(map_, group), node);
  }

  // A move that waits for a silent or a full node must not keep others from starting.
  bool can_progress(GroupId group, const Replicas& replicas) const {
    return has_majority(group) && std::ranges::none_of(replicas, [&](NodeId node) {
             return silent(node) || lacks_room(group, node);
           });
  }

  // Several moves to a full node would share what room it has, and none might end.
  bool may_take(GroupId group, NodeId node) const {
    return !lacks_room(group, node) || std::ranges::none_of(groups_, [&](GroupId other) {
      return lacks_room(other, node) && contains(wanted(other), node);
    });
  }

  // Keeps the replica where it is if it can stay, and otherwise finds an heir with room.
  void turn_from_full(GroupId group) {
    Replicas replicas = wanted(group);
    for (const NodeId node : wanted(group)) {
      if (!lacks_room(group, node)) continue;
      const Replicas others = without(replicas, node);
      const Replicas& present = replicas_of(map_, group);
      const auto stays = std::ranges::find_if(present, [&](NodeId holder) {
        return usable(holder) && topology_.may_join(holder, others);
      });
      const auto heir = stays != present.end() ? std::optional(*stays) : best_heir(group, others);
      if (heir && !lacks_room(group, *heir)) replicas = replaced(replicas, node, *heir);
    }
    if (replicas != wanted(group)) move(group, std::move(replicas));
  }

  bool any_holder_silent() {
    return std::ranges::any_of(health_.silent,
                               [&](NodeId node) { return loads_[node].replicas > 0; });
  }

  void evacuate(GroupId group) {
    if (active_ >= kMovesAtOnce || !has_majority(group) || is_splitting(map_, group)) return;
    Replicas replicas = wanted(group);
    for (const NodeId node : wanted(group)) {
      if (!unwanted(node)) continue;
      if (const auto heir = best_heir(group, without(replicas, node))) {
        replicas = replaced(replicas, node, *heir);
      } else if (replicas.size() > kReplicas && map_.leaving.contains(node)) {
        replicas = without(replicas, node);  // The cluster has become too small for five.
      }
    }
    if (replicas != wanted(group)) move(group, std::move(replicas));
  }

  std::optional<NodeId> best_heir(GroupId group, const Replicas& others) {
    std::optional<std::tuple<bool, std::size_t, int, NodeId>> best;
    for (const Member& member : map_.members) {
      if (!usable(member.id) || !topology_.may_join(member.id, others)) continue;
      if (!may_take(group, member.id)) continue;
      const std::tuple cost{lacks_room(group, member.id), topology_.rack_mates(member.id, others),
                            loads_[member.id].replicas, member.id};
      if (!best || cost < *best) best = cost;
    }
    if (!best) return std::nullopt;
    return std::get<NodeId>(*best);
  }

  // Each of these moves leaves fewer pairs of a group's replicas in one rack, and balancing never
  // leaves more. So they come to an end.
  void spread_over_racks() {
    std::map<std::size_t, Replicas> takers;
    for (const Member& member : map_.members) {
      if (usable(member.id)) takers[topology_.rack_of(member.id)].push_back(member.id);
    }
    const auto is_moving = [&](GroupId group) {
      return planned_.contains(group) || map_.moves.contains(group);
    };
    std::size_t running = std::ranges::count_if(groups_, [&](GroupId group) {
      return is_moving(group) && can_progress(group, wanted(group));
    });
    for (const GroupId group : groups_) {
      if (running >= kMovesAtOnce) return;
      if (is_moving(group)) continue;
      std::optional<Replicas> better = best_spread(group, takers);
      if (!better && group == kCatalogGroup) better = smaller_catalog();
      if (!better) continue;
      move(group, std::move(*better));
      ++running;
    }
  }

  // Moves one replica to a rack that has fewer, from a heavy node to a light one. For choice that
  // one shares groups with the others already, so that no more pairs of losses can stop a group.
  std::optional<Replicas> best_spread(GroupId group,
                                      const std::map<std::size_t, Replicas>& takers) {
    const Replicas& replicas = wanted(group);
    std::optional<std::tuple<std::size_t, int, bool, std::ptrdiff_t>> most;
    std::optional<Replicas> best;
    for (const NodeId giver : replicas) {
      const Replicas others = without(replicas, giver);
      const std::size_t mates = topology_.rack_mates(giver, others);
      if (mates == 0 || !can_progress(group, others)) continue;
      for (const auto& [rack, nodes] : takers) {
        const std::size_t new_mates = topology_.rack_mates(nodes.front(), others);
        if (new_mates >= mates) continue;
        for (const NodeId taker : nodes) {
          if (lacks_room(group, taker) || !topology_.may_join(taker, others)) continue;
          const int given = loads_[giver].replicas;
          const std::tuple merit{
              mates - new_mates, given - loads_[taker].replicas, giver != replicas.front(),
              std::ranges::count_if(others, [&](NodeId peer) { return are_peers(taker, peer); })};
          if (most && merit <= *most) continue;
          most = merit;
          best = replaced(replicas, giver, taker);
        }
      }
    }
    return best;
  }

  bool are_peers(NodeId one, NodeId other) const {
    const auto found = shared_.find({one, other});
    return found != shared_.end() && found->second > 0;
  }

  // Five replicas outlast a rack only if three machines are outside it. With just two, three do.
  std::optional<Replicas> smaller_catalog() const {
    Replicas kept;
    for (const NodeId node : map_.catalog) {
      if (usable(node) && topology_.rack_mates(node, kept) == 0) kept.push_back(node);
    }
    if (kept.size() != kReplicas || kept == map_.catalog || !has_majority(kCatalogGroup))
      return std::nullopt;
    const std::map<GroupId, std::string> crowded = crowded_groups(map_);
    const auto rack = crowded.find(kCatalogGroup);
    if (rack == crowded.end()) return std::nullopt;
    std::set<std::string> outside;
    for (const Member& member : map_.members) {
      if (member.rack != rack->second && !map_.leaving.contains(member.id))
        outside.insert(member.machine);
    }
    const bool could_outlast = map_.catalog.size() % 2 == 1 && outside.size() >= kReplicas;
    return could_outlast ? std::nullopt : std::optional(kept);
  }

  bool movable(GroupId group) const { return holds_blocks(group) && !planned_.contains(group); }

  // The usable nodes that hold two fewer replicas than some other, lightest first.
  Replicas light_nodes() {
    int most = 0;
    for (const auto& [node, load] : loads_) most = std::max(most, load.replicas);
    Replicas nodes;
    for (const Member& member : map_.members) {
      if (health_.full.contains(member.id)) continue;
      if (usable(member.id) && loads_[member.id].replicas + 2 <= most) nodes.push_back(member.id);
    }
    std::ranges::stable_sort(nodes, {}, [&](NodeId node) { return loads_[node].replicas; });
    return nodes;
  }

  bool balance_replicas() {
    return std::ranges::any_of(light_nodes(), [&](NodeId node) { return give_replica_to(node); });
  }

  // Takes from the heaviest node that can give, and for choice a group whose leader should move.
  bool give_replica_to(NodeId taker) {
    const Load light = loads_[taker];
    std::optional<std::tuple<int, int, GroupId, NodeId>> best;
    for (const GroupId group : groups_) {
      if (!movable(group)) continue;
      const Replicas& replicas = wanted(group);
      for (const NodeId giver : replicas) {
        const Load heavy = loads_[giver];
        if (heavy.replicas < light.replicas + 2 || !may_swap(replicas, giver, taker)) continue;
        const int gain = giver == replicas.front() ? heavy.leaders - light.leaders - 1 : 0;
        const std::tuple merit{heavy.replicas, gain, group, giver};
        if (!best || merit > *best) best = merit;
      }
    }
    if (!best) return false;
    const GroupId group = std::get<GroupId>(*best);
    move(group, replaced(wanted(group), std::get<NodeId>(*best), taker));
    return true;
  }

  bool may_swap(const Replicas& replicas, NodeId giver, NodeId taker) const {
    const Replicas others = without(replicas, giver);
    return topology_.may_join(taker, others) &&
           topology_.rack_mates(taker, others) <= topology_.rack_mates(giver, others);
  }

  bool balance_leaders() {
    std::map<NodeId, std::vector<GroupId>> led;
    std::size_t most = 0;
    for (const GroupId group : groups_) {
      if (!holds_blocks(group)) continue;
      std::vector<GroupId>& groups = led[wanted(group).front()];
      groups.push_back(group);
      most = std::max(most, groups.size());
    }
    for (auto heavy = static_cast<int>(most); heavy >= 2; --heavy) {
      if (pass_on_a_lead(led, heavy)) return true;
    }
    return false;
  }

  // A node that leads `heavy` groups may share none with one that leads two fewer, and leads must
  // then pass along a chain. This makes the last move of the shortest chain.
  bool pass_on_a_lead(std::map<NodeId, std::vector<GroupId>>& led, int heavy) {
    Replicas reached;
    for (const auto& [node, groups] : led) {
      if (std::ssize(groups) >= heavy) reached.push_back(node);
    }
    std::set<NodeId> seen(reached.begin(), reached.end());
    for (std::size_t next = 0; next < reached.size(); ++next) {
      for (const GroupId group : led[reached[next]]) {
        Replicas replicas = wanted(group);
        for (auto node = replicas.begin(); node != replicas.end(); ++node) {
          if (!usable(*node) || !seen.insert(*node).second) continue;
          reached.push_back(*node);
          if (loads_[*node].leaders + 2 > heavy) continue;
          std::rotate(replicas.begin(), node, node + 1);
          move(group, std::move(replicas));
          return true;
        }
      }
    }
    return false;
  }

  const ClusterMap& map_;
  const Health& health_;
  Topology topology_;
  std::vector<GroupId> groups_;
  absl::flat_hash_map<NodeId, Load> loads_;
  absl::flat_hash_map<std::pair<NodeId, NodeId>, int> shared_;  // The groups that both hold.
  Moves planned_;
  std::size_t active_ = 0;
};

}  // namespace

Moves plan_moves(const ClusterMap& map, const Health& health, bool may_balance) {
  return Planner(map, health).plan(may_balance);
}

// A loop waits for the node that leads most. More groups even that out, and each costs its
// messages in every wide snapshot and commit.
std::uint32_t children_wanted(const ClusterMap& map) {
  constexpr double kEvenEnough = 1.15;
  constexpr std::size_t kEnoughForEachNode = 4;
  const std::size_t nodes = map.members.size() - map.leaving.size();
  if (nodes <= first_tier(map).count / map.groups_per_share) return 1;
  for (std::uint32_t children = 1;; children *= 2) {
    const std::size_t groups = std::size_t{map.last_tier().count} * children;
    const std::size_t most = (groups + nodes - 1) / nodes;
    if (groups >= kEnoughForEachNode * nodes ||
        (most >= map.groups_per_share &&
         static_cast<double>(most * nodes) <= kEvenEnough * static_cast<double>(groups)))
      return children;
  }
}

}  // namespace tarn::catalog
