#include "placement/slices.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <limits>

#include "placement/health.hpp"

namespace tarn::placement {
namespace {

// A node may have this much more than its due, then twice that, and so on until all fits.
constexpr double kExcessStep = 1.0 / 32;
constexpr int kMostExcessSteps = 64;

// Cutting groups costs something too, so a calm cluster puts up with this.
constexpr double kEvenEnough = 1.1;

// Each node's part of some groups, at full speed. The usual node's is at least one.
class Dues {
 public:
  Dues(std::span<const std::vector<NodeId>> replicas, const SizeOf& size_of) : size_of_(size_of) {
    absl::flat_hash_set<NodeId> firsts;
    for (const std::vector<NodeId>& nodes : replicas)
      if (firsts.insert(nodes.front()).second) sizes_ += size_of(nodes.front());
  }
  double of(NodeId node, std::size_t groups) const {
    return std::max(static_cast<double>(groups) / sizes_, 1.0) * size_of_(node);
  }

 private:
  const SizeOf& size_of_;
  double sizes_ = 0;
};

// Layouts are planned for that, and are then even, though they may fill a share's groups unequally.
bool has_each_one_share(std::span<const NodeId> homes) {
  absl::flat_hash_set<NodeId> owners;
  for (std::size_t group = 0; group + 1 < homes.size(); group += 2)
    if (homes[group] != homes[group + 1] || !owners.insert(homes[group]).second) return false;
  return true;
}

bool is_even_enough(std::span<const NodeId> homes, const Dues& dues) {
  absl::flat_hash_map<NodeId, int> loads;
  return std::ranges::all_of(homes, [&](NodeId home) {
    return ++loads[home] <= kEvenEnough * dues.of(home, homes.size());
  });
}

class Spreader {
 public:
  Spreader(std::span<const NodeId> homes, std::span<const std::vector<NodeId>> replicas,
           const SpeedOf& speed_of)
      : homes_(homes), replicas_(replicas), seats_(homes.size()) {
    for (const NodeId home : homes)
      if (places_.try_emplace(home, nodes_.size()).second)
        nodes_.push_back({.id = home, .speed = speed_of(home)});
  }

  // From now on only these move. Earlier ones still count towards the loads.
  void add(std::span<const std::size_t> groups, const Dues& dues) {
    added_ += groups.size();
    for (Node& node : nodes_) {
      node.due = layout::kSlices * dues.of(node.id, added_) * node.speed;
      node.groups.clear();
    }
    for (const std::size_t group : groups) {
      add_seat(group, places_.at(homes_[group]), layout::kSlices);
      for (const NodeId node : replicas_[group])
        if (node != homes_[group] && places_.contains(node)) add_seat(group, places_.at(node), 0);
    }
  }

  // Gives whether every node now has at most `limit` times its due.
  bool level(double limit) {
    bool fits = true;
    for (Node& node : nodes_) node.is_reached = false;
    for (std::size_t node = 0; node < nodes_.size(); ++node) {
      const auto is_over = [&] { return nodes_[node].held > nodes_[node].due * limit; };
      while (is_over() && !nodes_[node].is_reached) pass_one_on(node, limit);
      fits &= !is_over();
    }
    return fits;
  }

  // Who has most of a group has its middle, where an array with one block in it lies.
  void write_to(HomeTable& sliced) {
    for (std::size_t group = 0; group < seats_.size(); ++group) {
      Seats& seats = seats_[group];
      if (seats.empty()) continue;
      std::ranges::sort(seats, {}, [](Seat seat) { return std::pair(-seat.held, seat.node); });
      sliced.main[group] = nodes_[seats.front().node].id;
      int end = layout::kSlices;
      for (std::size_t k = 1; k < seats.size() && seats[k].held > 0; ++k) {
        const int first = k == 1 ? 0 : end -= seats[k].held;
        const auto slices = static_cast<layout::Slices>(((1U << seats[k].held) - 1) << first);
        sliced.apart.push_back({static_cast<GroupId>(group), {nodes_[seats[k].node].id, slices}});
      }
    }
  }

 private:
  // What one node has of one group.
  struct Seat {
    std::size_t node = 0;
    int held = 0;
  };
  using Seats = absl::InlinedVector<Seat, 3>;
  struct Node {
    NodeId id{};
    double speed = 1;
    double due = 0;
    int held = 0;
    absl::InlinedVector<std::size_t, 6> groups;
    // In a search: the seats between which a slice would come to it.
    bool is_reached = false;
    Seat* from = nullptr;
    Seat* to = nullptr;
  };

  void add_seat(std::size_t group, std::size_t node, int held) {
    seats_[group].push_back({node, held});
    nodes_[node].held += held;
    nodes_[node].groups.push_back(group);
  }

  // Moves a slice along the shortest chain to a node with room. If there is none, those that were
  // searched stay reached.
  void pass_one_on(std::size_t giver, double limit) {
    std::vector<std::size_t> queue{giver};
    nodes_[giver].is_reached = true;
    nodes_[giver].from = nullptr;
    for (std::size_t next = 0; next < queue.size(); ++next) {
      Node& taker = nodes_[queue[next]];
      if (taker.held + 1 > taker.due * limit) {
        reach_on_from(queue[next], queue);
        continue;
      }
      for (Node* node = &taker; node->from != nullptr; node = &nodes_[node->from->node]) {
        --node->from->held;
        ++node->to->held;
      }
      --nodes_[giver].held;
      ++taker.held;
      for (const std::size_t node : queue) nodes_[node].is_reached = false;
      return;
    }
  }

  // A node takes from the group that it has most of, so that few are cut.
  void reach_on_from(std::size_t giver, std::vector<std::size_t>& queue) {
    for (const std::size_t group : nodes_[giver].groups) {
      Seat& from = *std::ranges::find(seats_[group], giver, &Seat::node);
      if (from.held == 0) continue;
      for (Seat& to : seats_[group]) {
        Node& node = nodes_[to.node];
        if (Slowness{.speed = node.speed}.is_set_aside()) continue;
        if (!std::exchange(node.is_reached, true)) {
          queue.push_back(to.node);
        } else if (node.from == nullptr || node.from->node != giver || node.to->held >= to.held) {
          continue;
        }
        node.from = &from;
        node.to = &to;
      }
    }
  }

  std::span<const NodeId> homes_;
  std::span<const std::vector<NodeId>> replicas_;
  std::size_t added_ = 0;
  absl::flat_hash_map<NodeId, std::size_t> places_;  // In nodes_.
  std::vector<Node> nodes_;
  std::vector<Seats> seats_;  // By group.
};

}  // namespace

HomeTable spread(std::span<const NodeId> homes, std::span<const std::vector<NodeId>> replicas,
                 std::span<const std::size_t> fullest, const SpeedOf& speed_of,
                 const SizeOf& size_of) {
  HomeTable sliced{{homes.begin(), homes.end()}};
  const auto is_settled = [&](NodeId home, const std::vector<NodeId>& nodes) {
    return home == nodes.front() && speed_of(home) == 1;
  };
  const bool is_calm = std::ranges::equal(homes, replicas, is_settled);
  if (is_calm && has_each_one_share(homes)) return sliced;
  const Dues dues(replicas, size_of);
  std::vector<NodeId> homes_of_fullest(fullest.size());
  std::ranges::transform(fullest, homes_of_fullest.begin(),
                         [&](std::size_t k) { return homes[k]; });
  if (is_calm && is_even_enough(homes, dues) && is_even_enough(homes_of_fullest, dues))
    return sliced;

  std::vector<std::size_t> others;
  for (std::size_t group = 0; group < homes.size(); ++group)
    if (!std::ranges::binary_search(fullest, group)) others.push_back(group);
  Spreader spreader(homes, replicas, speed_of);
  for (const auto groups : {fullest, std::span<const std::size_t>(others)}) {
    if (groups.empty()) continue;
    spreader.add(groups, dues);
    for (int steps = 1; steps <= kMostExcessSteps; ++steps)
      if (spreader.level(1 + steps * kExcessStep)) break;
  }
  spreader.write_to(sliced);
  return sliced;
}

double time_on(const HomeTable& homes, std::span<const std::vector<NodeId>> replicas,
               const SpeedOf& speed_of, const SizeOf& size_of) {
  absl::flat_hash_map<NodeId, int> loads;
  for (std::uint32_t group = 0; group < homes.main.size(); ++group)
    for (const auto& [node, slices] : homes.homes_of(GroupId{group}))
      loads[node] += std::popcount(slices);
  const Dues dues(replicas, size_of);
  double longest = 0;
  for (const auto& [node, held] : loads) {
    const double due = layout::kSlices * dues.of(node, replicas.size()) * speed_of(node);
    longest = std::max(longest, due > 0 ? held / due : std::numeric_limits<double>::infinity());
  }
  return longest;
}

}  // namespace tarn::placement
