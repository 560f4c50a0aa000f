#include "store/catalog/planner.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <tuple>

#include "store/catalog/circles.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/racks.hpp"
#include "store/catalog/tiers.hpp"
#include "store/catalog/topology.hpp"
#include "store/catalog/weights.hpp"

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
  Planner(const ClusterMap& map, const Health& health, const Usages& scarce)
      : map_(map),
        health_(health),
        scarce_(scarce),
        topology_(map.members),
        weights_(map, health.capacities),
        groups_(all_groups(map)) {
    for (const GroupId group : groups_) count(group, 1);
    for (const Member& member : map.members) {
      if (usable(member.id)) usable_.push_back(member.id);
    }
  }

  Moves plan(bool may_balance) && {
    for (const auto& [group, replicas] : map_.moves) turn_from_full(group);
    // Each search is through all nodes, and this runs whenever a move ends.
    int waiting = 0;
    for (const GroupId group : groups_) {
      if (waiting < kMostFruitlessSearches && !evacuate(group)) ++waiting;
    }
    if (may_balance) balance();
    for (const GroupId group : groups_) {
      if (is_retired(map_, group)) follow_heirs(group);
    }
    return std::move(planned_);
  }

 private:
  void balance() {
    spread_over_racks();
    if (!planned_.empty() || any_holder_silent() ||
        std::ranges::any_of(map_.moves, [&](const auto& move) { return repairs(move.first); }))
      return;
    while (balance_replicas()) {
    }
    if (!map_.moves.empty() || !planned_.empty()) return;
    while (planned_.size() < kMostLeadsAtOnce && balance_leaders()) {
    }
    std::erase_if(planned_, [&](const auto& move) {
      return move.second.front() == replicas_of(map_, move.first).front();
    });
    if (planned_.empty() && usable_.size() >= kFewestForTwoCircles) widen_circles();
  }

  static constexpr std::size_t kMostLeadsAtOnce = 128;
  static constexpr int kMostFruitlessSearches = 8;
  static constexpr std::size_t kMostTradesAtOnce = 8;
  static constexpr std::size_t kFewestForTwoCircles = 2 * kReplicas;

  // The replicas that are being copied to a node, and from groups that it holds.
  struct Copies {
    int to = 0;
    int from = 0;
  };
  struct Load {
    int replicas = 0;
    int leaders = 0;
    std::int64_t bytes_coming = 0;
    Copies all;
    Copies repairs;  // Balancing, however slow, must not hold one up.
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
    const Replicas& replicas = wanted(group);
    for (const NodeId node : replicas) {
      loads_[node].replicas += sign;
      for (const NodeId peer : replicas) shared_[{node, peer}] += sign;
    }
    loads_[replicas.front()].leaders += sign;
    const Replicas& present = replicas_of(map_, group);
    for (const NodeId node : replicas) loads_[node].bytes_coming += sign * bytes_for(group, node);
    if (replicas == present || !can_progress(group, replicas)) return;
    const int repair = repairs(group) ? sign : 0;
    for (const NodeId node : replicas) {
      if (contains(present, node)) continue;
      loads_[node].all.to += sign;
      loads_[node].repairs.to += repair;
      for (const NodeId holder : present) {
        if (silent(holder)) continue;
        loads_[holder].all.from += sign;
        loads_[holder].repairs.from += repair;
      }
    }
  }

  void move(GroupId group, Replicas replicas) {
    count(group, -1);
    planned_[group] = std::move(replicas);
    count(group, 1);
  }

  bool repairs(GroupId group) const {
    return std::ranges::any_of(replicas_of(map_, group),
                               [&](NodeId node) { return unwanted(node); });
  }

  // A group with no blocks has little to copy.
  bool may_copy_to(NodeId node, GroupId group, Copies Load::*kind = &Load::all) {
    return !holds_blocks(group) || (loads_[node].*kind).to < kCopiesToANode;
  }
  bool may_copy_from(GroupId group, Copies Load::*kind = &Load::all) {
    return !holds_blocks(group) || std::ranges::all_of(replicas_of(map_, group), [&](NodeId node) {
      return (loads_[node].*kind).from < kCopiesFromANode;
    });
  }

  // How full the node is, and how busy, with this many more replicas or leads.
  double fullness(NodeId node, int more = 0) {
    return (loads_[node].replicas + more) / weights_.of_disk(node);
  }
  double busyness(NodeId node, int more = 0) {
    return (loads_[node].leaders + more) / weights_.of_threads(node);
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

  std::int64_t bytes_for(GroupId group, NodeId node) const {
    if (scarce_.empty() || contains(replicas_of(map_, group), node)) return 0;
    return static_cast<std::int64_t>(bytes_to_copy(map_, scarce_, group, node));
  }

  // It stops short of the margin, or the next write would have deleted arrays discarded.
  // A node that votes in no group stops no write by filling up, and gives the log one more copy.
  bool fits(GroupId group, NodeId node) {
    const auto usage = scarce_.find(node);
    const std::int64_t bytes = bytes_for(group, node);
    return bytes == 0 || usage == scarce_.end() || !usage->second.room ||
           loads_[node].bytes_coming + bytes + usage->second.margin * 3 / 2 <=
               *usage->second.room ||
           std::ranges::none_of(groups_, [&](GroupId other) {
             return holds_blocks(other) && contains(replicas_of(map_, other), node);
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

  // Gives false if the best heir of some replica is busy.
  bool evacuate(GroupId group) {
    if (is_retired(map_, group) || !has_majority(group) || is_splitting(map_, group)) return true;
    const bool is_new = !map_.moves.contains(group);
    if (is_new && !may_copy_from(group, &Load::repairs)) return true;
    bool has_heirs = true;
    Replicas replicas = wanted(group);
    for (const NodeId node : wanted(group)) {
      const Replicas others = without(replicas, node);
      // Two share a machine only in a cluster that has just grown beyond its first.
      if (!unwanted(node) && topology_.may_join(node, others)) continue;
      if (const auto heir = best_heir(group, others)) {
        has_heirs = may_copy_to(*heir, group, &Load::repairs);
        if (has_heirs) replicas = replaced(replicas, node, *heir);
      } else if (replicas.size() > kReplicas && map_.leaving.contains(node)) {
        replicas = others;  // The cluster has become too small for five.
      }
    }
    if (replicas != wanted(group)) move(group, std::move(replicas));
    return has_heirs;
  }

  // A retired group keeps to the nodes of one that has its blocks, so no faults stop it alone. A
  // silent node may have missed the split, and keeps it until those groups have all left.
  void follow_heirs(GroupId group) {
    if (!has_majority(group) || is_splitting(map_, group)) return;
    const Replicas& own = wanted(group);
    const auto shared = [&](const Replicas& nodes) {
      return std::ranges::count_if(nodes, [&](NodeId node) { return contains(own, node); });
    };
    // After a loss the map may be following the group, which nobody could reach if it turned back.
    if (shared(replicas_of(map_, group)) == 0 &&
        std::ranges::all_of(own, [&](NodeId node) { return usable(node); }))
      return;
    const Replicas* best = nullptr;
    const GroupRange heirs = heirs_of(map_, group);
    for (std::uint32_t heir = heirs.first; heir < heirs.end(); ++heir) {
      const Replicas& theirs = replicas_of(map_, GroupId{heir});
      if (std::ranges::is_permutation(own, theirs) || std::ranges::any_of(theirs, [&](NodeId node) {
            return silent(node) && contains(replicas_of(map_, group), node);
          }))
        return;
      const bool is_settled =
          wanted(GroupId{heir}) == theirs &&
          std::ranges::none_of(theirs, [&](NodeId node) { return silent(node) || unwanted(node); });
      if (is_settled && (best == nullptr || shared(theirs) > shared(*best))) best = &theirs;
    }
    if (best != nullptr) move(group, *best);
  }

  std::optional<NodeId> best_heir(GroupId group, const Replicas& others) {
    std::optional<std::tuple<bool, std::size_t, double>> least;
    std::optional<NodeId> best;
    for (const NodeId node : usable_) {
      const double full = fullness(node, 1);
      if (least && *least < std::tuple(false, std::size_t{0}, full)) continue;
      if (!topology_.may_join(node, others) || !may_take(group, node) || !fits(group, node))
        continue;
      const std::tuple cost{lacks_room(group, node), topology_.rack_mates(node, others), full};
      if (least && cost > *least) continue;
      if (cost == least && peers_among(node, others) <= peers_among(*best, others)) continue;
      least = cost;
      best = node;
    }
    return best;
  }

  // Each of these moves leaves fewer pairs of a group's replicas in one rack, and balancing never
  // leaves more. So they come to an end.
  void spread_over_racks() {
    std::map<std::size_t, Replicas> takers;
    for (const NodeId node : usable_) takers[topology_.rack_of(node)].push_back(node);
    int waiting = 0;
    for (const GroupId group : groups_) {
      if (is_retired(map_, group) || planned_.contains(group) || map_.moves.contains(group) ||
          !may_copy_from(group))
        continue;
      std::optional<Replicas> better = best_spread(group, takers);
      if (!better && group == kCatalogGroup) better = smaller_catalog();
      const auto can_start = [&](NodeId node) {
        return contains(wanted(group), node) || may_copy_to(node, group);
      };
      if (!better) continue;
      if (std::ranges::all_of(*better, can_start)) {
        move(group, std::move(*better));
      } else if (++waiting == kMostFruitlessSearches) {
        return;
      }
    }
  }

  // Moves one replica to a rack that has fewer, from a heavy node to a light one. For choice that
  // one shares groups with the others already, so that no more pairs of losses can stop a group.
  std::optional<Replicas> best_spread(GroupId group,
                                      const std::map<std::size_t, Replicas>& takers) {
    const Replicas& replicas = wanted(group);
    std::optional<std::tuple<std::size_t, double, bool, std::ptrdiff_t>> most;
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
          const std::tuple merit{mates - new_mates, fullness(giver) - fullness(taker, 1),
                                 giver != replicas.front(), peers_among(taker, others)};
          if (most && merit <= *most) continue;
          most = merit;
          best = replaced(replicas, giver, taker);
        }
      }
    }
    return best;
  }

  // With how many of them the node shares a group.
  std::ptrdiff_t peers_among(NodeId node, const Replicas& others) const {
    return std::ranges::count_if(others, [&](NodeId other) {
      const auto found = shared_.find({node, other});
      return found != shared_.end() && found->second > 0;
    });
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

  // While copies are under way, the limits may rule out the best givers and takers. So only a node
  // that has more than its part gives then, and only to one that has less.
  bool balance_replicas() {
    double most = 0;
    double disks = 0;
    Replicas takers;
    for (const Member& member : map_.members) {
      most = std::max(most, fullness(member.id));
      if (!usable(member.id)) continue;
      disks += weights_.of_disk(member.id);
      if (!health_.full.contains(member.id) && loads_[member.id].all.to < kCopiesToANode)
        takers.push_back(member.id);
    }
    const bool is_first = map_.moves.empty() && planned_.empty();
    const double even = static_cast<double>(kReplicas * map_.last_tier().count) / disks;
    std::erase_if(takers, [&](NodeId node) {
      return fullness(node, 1) >= most || (!is_first && fullness(node) >= even);
    });
    std::ranges::stable_sort(takers, {}, [&](NodeId node) { return fullness(node, 1); });
    std::vector<Offer> offers = offers_above(is_first ? 0 : even);
    return std::ranges::any_of(takers, [&](NodeId node) { return give_replica_to(node, offers); });
  }

  struct Offer {
    GroupId group{};
    NodeId giver{};
  };

  std::vector<Offer> offers_above(double least_fullness) {
    std::vector<Offer> offers;
    for (const GroupId group : groups_) {
      if (!holds_blocks(group) || map_.moves.contains(group) || !may_copy_from(group)) continue;
      for (const NodeId giver : wanted(group)) {
        if (fullness(giver) > least_fullness && contains(replicas_of(map_, group), giver))
          offers.push_back({group, giver});
      }
    }
    return offers;
  }

  // Of the groups that are most akin to the taker, it takes from the fullest node that can give.
  bool give_replica_to(NodeId taker, const std::vector<Offer>& offers) {
    std::optional<std::tuple<std::ptrdiff_t, double, bool, double, GroupId, NodeId>> best;
    for (const auto [group, giver] : offers) {
      const Replicas& replicas = wanted(group);
      if (fullness(taker, 1) >= fullness(giver) || !may_swap(replicas, giver, taker)) continue;
      const double gain = giver == replicas.front() ? busyness(giver) - busyness(taker, 1) : 0;
      const std::tuple merit{kinship(group, giver, taker),
                             fullness(giver),
                             planned_.contains(group),
                             gain,
                             group,
                             giver};
      if (!best || merit > *best) best = merit;
    }
    if (!best) return false;
    const GroupId group = std::get<GroupId>(*best);
    move(group, replaced(wanted(group), std::get<NodeId>(*best), taker));
    return true;
  }

  // If a node leads about two groups, they should be one share, as layouts expect. Next, the taker
  // shares groups with the others already, so that no more pairs of losses can stop a group. But
  // nodes that share over half of their groups have too few ways to pass work on.
  std::ptrdiff_t kinship(GroupId group, NodeId giver, NodeId taker) const {
    constexpr int kSibling = 5;
    constexpr int kPeer = 2;
    constexpr int kTooClose = -4;
    std::ptrdiff_t sum = 0;
    if (map_.last_tier().count / usable_.size() <= kGroupsPerShare) {
      const Replicas& sibling = wanted(GroupId{number(group) ^ 1});
      sum = (contains(sibling, taker) ? kSibling : 0) + (contains(sibling, giver) ? 0 : kSibling);
    }
    const auto half = static_cast<int>(kReplicas * map_.last_tier().count / usable_.size() / 2);
    for (const NodeId other : wanted(group)) {
      const auto found = shared_.find({taker, other});
      if (other != giver && found != shared_.end() && found->second > 0)
        sum += found->second < half ? kPeer : kTooClose;
    }
    return sum;
  }

  bool may_swap(const Replicas& replicas, NodeId giver, NodeId taker) const {
    const Replicas others = without(replicas, giver);
    return topology_.may_join(taker, others) &&
           topology_.rack_mates(taker, others) <= topology_.rack_mates(giver, others);
  }

  bool balance_leaders() {
    std::map<NodeId, std::vector<GroupId>> led;
    for (const GroupId group : groups_) {
      if (holds_blocks(group)) led[wanted(group).front()].push_back(group);
    }
    std::set<double, std::greater<>> levels;
    for (const auto& [node, groups] : led) levels.insert(busyness(node));
    return std::ranges::any_of(levels, [&](double heavy) { return pass_on_a_lead(led, heavy); });
  }

  // A node that is as busy as `heavy` may share no group with one that could take a lead from it,
  // and leads must then pass along a chain. This makes the last move of the shortest chain.
  bool pass_on_a_lead(std::map<NodeId, std::vector<GroupId>>& led, double heavy) {
    Replicas reached;
    for (const auto& [node, groups] : led) {
      if (busyness(node) >= heavy) reached.push_back(node);
    }
    std::set<NodeId> seen(reached.begin(), reached.end());
    for (std::size_t next = 0; next < reached.size(); ++next) {
      for (const GroupId group : led[reached[next]]) {
        Replicas replicas = wanted(group);
        for (auto node = replicas.begin(); node != replicas.end(); ++node) {
          if (!usable(*node) || !seen.insert(*node).second) continue;
          reached.push_back(*node);
          if (busyness(*node, 1) >= heavy) continue;
          std::rotate(replicas.begin(), node, node + 1);
          move(group, std::move(replicas));
          return true;
        }
      }
    }
    return false;
  }

  // Growth leaves small sets of nodes that share all their groups. Trading followers joins those
  // up, and changes no node's load. Each trade widens the circles, so they come to an end.
  void widen_circles() {
    std::vector<Circles::Group> groups;
    for (const GroupId group : groups_) {
      if (holds_blocks(group)) groups.emplace_back(group, wanted(group));
    }
    Circles circles(groups);
    std::ranges::stable_sort(groups, {}, [&](const Circles::Group& group) {
      return circles.narrow_circle_of(group.second.front()).size();
    });
    int fruitless = 0;
    for (const auto& [group, replicas] : groups) {
      const Replicas circle = circles.narrow_circle_of(replicas.front());
      const auto is_inside = [&](NodeId node) { return contains(circle, node); };
      if (!std::ranges::all_of(replicas, is_inside) || !may_trade(group)) continue;
      if (!trade_out_of(circle, group, circles)) ++fruitless;
      if (fruitless == kMostFruitlessSearches || planned_.size() >= 2 * kMostTradesAtOnce) return;
    }
  }

  bool may_trade(GroupId group) {
    return holds_blocks(group) && !planned_.contains(group) && !is_splitting(map_, group) &&
           may_copy_from(group) && std::ranges::all_of(wanted(group), [&](NodeId node) {
             return usable(node) && !health_.full.contains(node) && may_copy_to(node, group);
           });
  }

  bool trade_out_of(const Replicas& circle, GroupId group, Circles& circles) {
    const Replicas ours = wanted(group);
    int tries = 0;
    // Groups with neighbouring IDs often have the same nodes.
    constexpr std::size_t kPrimeStride = 7919;
    for (std::size_t k = 1; k < groups_.size(); ++k) {
      const GroupId other = groups_[(number(group) + k * kPrimeStride) % groups_.size()];
      const Replicas theirs = wanted(other);
      if (contains(circle, theirs.front()) || !may_trade(other)) continue;
      for (const NodeId given : std::span(ours).subspan(1)) {
        const auto taken = std::find_if(theirs.begin() + 1, theirs.end(), [&](NodeId node) {
          return node != given && may_swap(ours, given, node) && may_swap(theirs, node, given);
        });
        if (taken == theirs.end()) continue;
        const Circles::Group one{group, replaced(ours, given, *taken)};
        const Circles::Group two{other, replaced(theirs, *taken, given)};
        if (circles.change_if_wider(one, two)) {
          move(group, one.second);
          move(other, two.second);
          return true;
        }
        if (++tries == kMostFruitlessSearches) return false;
      }
    }
    return false;
  }

  const ClusterMap& map_;
  const Health& health_;
  const Usages& scarce_;
  Topology topology_;
  Weights weights_;
  std::vector<GroupId> groups_;
  Replicas usable_;
  absl::flat_hash_map<NodeId, Load> loads_;
  absl::flat_hash_map<std::pair<NodeId, NodeId>, int> shared_;  // The groups that both hold.
  Moves planned_;
};

}  // namespace

Moves plan_moves(const ClusterMap& map, const Health& health, bool may_balance,
                 const Usages& scarce) {
  return Planner(map, health, scarce).plan(may_balance);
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
