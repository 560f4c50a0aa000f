#include "store/catalog/placement.hpp"

#include <algorithm>
#include <map>
#include <tuple>

#include "store/catalog/topology.hpp"

namespace tarn::catalog {
namespace {

constexpr std::size_t kLargeCatalog = 5;
constexpr std::size_t kMachinesForLargeCatalog = 7;

using Ring = std::vector<NodeId>;

// Merges the lists so that each one's nodes are evenly spaced.
Ring interleave(const std::vector<Ring>& lists) {
  std::vector<std::tuple<double, std::size_t, NodeId>> places;
  for (std::size_t list = 0; list < lists.size(); ++list) {
    const auto size = static_cast<double>(lists[list].size());
    double rank = 0.5;
    for (const NodeId node : lists[list]) {
      places.emplace_back(rank / size, list, node);
      rank += 1;
    }
  }
  std::ranges::sort(places);
  Ring ring;
  for (const auto& place : places) ring.push_back(std::get<NodeId>(place));
  return ring;
}

// All nodes, in an order in which neighbours seldom share a rack or a machine.
Ring make_ring(const std::vector<Member>& members) {
  std::map<std::string, std::map<std::string, Ring>> racks;
  for (const Member& member : members) racks[member.rack][member.machine].push_back(member.id);
  std::vector<Ring> by_rack;
  for (const auto& [rack, machines] : racks) {
    std::vector<Ring> by_machine;
    for (const auto& [machine, nodes] : machines) by_machine.push_back(nodes);
    by_rack.push_back(interleave(by_machine));
  }
  return interleave(by_rack);
}

// Gives each node the nearest followers round the ring that the rules allow and that have room.
class Copysets {
 public:
  explicit Copysets(const std::vector<Member>& members)
      : topology_(members), ring_(make_ring(members)), followed_(ring_.size()) {}

  const Ring& ring() const { return ring_; }

  std::vector<NodeId> choose(std::size_t start, std::size_t size) {
    std::vector<NodeId> chosen{ring_[start]};
    while (chosen.size() < size) {
      const std::size_t place = best_follower(start, chosen);
      ++followed_[place];
      chosen.push_back(ring_[place]);
    }
    return chosen;
  }

 private:
  std::size_t best_follower(std::size_t start, const std::vector<NodeId>& chosen) const {
    using Cost = std::pair<std::size_t, std::size_t>;
    const Cost least{topology_.least_rack_mates(chosen.size()), 0};
    std::optional<std::pair<Cost, std::size_t>> best;
    for (std::size_t step = 1; step < ring_.size(); ++step) {
      const std::size_t place = (start + step) % ring_.size();
      if (!topology_.may_join(ring_[place], chosen)) continue;
      const bool full = followed_[place] >= kReplicas - 1;
      const Cost cost{topology_.rack_mates(ring_[place], chosen), full ? followed_[place] : 0};
      if (!best || cost < best->first) best.emplace(cost, place);
      if (cost == least) break;
    }
    TARN_CHECK(best.has_value());
    return best->second;
  }

  Topology topology_;
  Ring ring_;
  std::vector<std::size_t> followed_;  // How many owners each place on the ring follows.
};

Status check_members(const std::vector<Member>& sorted) {
  const auto twin = std::ranges::adjacent_find(sorted, {}, &Member::id);
  if (twin != sorted.end()) {
    return fault(Code::kInvalid, "node {} is listed twice. Give each node its own ID",
                 number(twin->id));
  }
  return check_viable(sorted);
}

}  // namespace

Status check_viable(const std::vector<Member>& members) {
  if (members.size() < kReplicas) {
    return fault(Code::kInvalid,
                 "a cluster of {} nodes can't keep three replicas of its data. Use three or more",
                 members.size());
  }
  if (Topology(members).machines() == 2) {
    return fault(Code::kInvalid,
                 "a cluster on two machines would lose its majority with one of them. Use three "
                 "or more machines, or one");
  }
  return {};
}

Result<ClusterMap> first_map(std::vector<Member> members) {
  std::ranges::sort(members, {}, &Member::id);
  if (Status status = check_members(members); !status.ok()) return status;

  Copysets copysets(members);
  std::map<NodeId, std::vector<NodeId>> by_owner;
  for (std::size_t place = 0; place < members.size(); ++place) {
    by_owner[copysets.ring()[place]] = copysets.choose(place, kReplicas);
  }

  ClusterMap map{.version = 1, .groups_per_share = kGroupsPerShare};
  for (auto& [owner, replicas] : by_owner) {
    map.groups.push_back(replicas);
    std::swap(replicas[1], replicas[2]);
    map.groups.push_back(replicas);
  }
  const bool large = Topology(members).machines() >= kMachinesForLargeCatalog;
  map.catalog = Copysets(members).choose(0, large ? kLargeCatalog : kReplicas);
  map.members = std::move(members);
  return map;
}

bool on_one_machine(const ClusterMap& map) { return Topology(map.members).machines() == 1; }

bool has_all_replicas(const ClusterMap& map, const std::string& machine) {
  return std::ranges::all_of(all_groups(map), [&](GroupId group) {
    return std::ranges::all_of(holders_of(map, group), [&](NodeId node) {
      return find_member(map, node)->machine == machine;
    });
  });
}

bool has_group(const ClusterMap& map, GroupId group) {
  return group == kCatalogGroup || number(group) < map.groups.size();
}

const std::vector<NodeId>& replicas_of(const ClusterMap& map, GroupId group) {
  TARN_CHECK(has_group(map, group));
  return group == kCatalogGroup ? map.catalog : map.groups[number(group)];
}

std::vector<NodeId> holders_of(const ClusterMap& map, GroupId group) {
  if (!has_group(map, group)) return {};
  std::vector<NodeId> holders = replicas_of(map, group);
  if (const auto move = map.moves.find(group); move != map.moves.end()) {
    for (const NodeId node : move->second) {
      if (!contains(holders, node)) holders.push_back(node);
    }
  }
  return holders;
}

std::vector<GroupId> all_groups(const ClusterMap& map) {
  std::vector<GroupId> groups{kCatalogGroup};
  for (std::uint32_t group = 0; group < map.groups.size(); ++group)
    groups.push_back(GroupId{group});
  return groups;
}

const Member* find_member(const ClusterMap& map, NodeId node) {
  const auto found = std::ranges::lower_bound(map.members, node, {}, &Member::id);
  return found != map.members.end() && found->id == node ? &*found : nullptr;
}

}  // namespace tarn::catalog
