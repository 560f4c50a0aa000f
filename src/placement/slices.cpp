#include "placement/slices.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>

#include "placement/health.hpp"

namespace tarn::placement {
namespace {

// A node may have this much more than its due, then twice that, and so on until all fits.
constexpr double kExcessStep = 1.0 / 32;
constexpr int kMostExcessSteps = 64;

// In groups, at full speed.
class Dues {
 public:
  void add(const std::vector<NodeId>& replicas) { ++firsts_[replicas.front()]; }
  int of(NodeId node) const { return firsts_.contains(node) ? firsts_.at(node) : 1; }

 private:
  absl::flat_hash_map<NodeId, int> firsts_;
};

class Spreader {
 public:
  Spreader(std::span<const NodeId> homes, std::span<const std::vector<NodeId>> replicas,
           std::span<const std::size_t> groups, int slices, const SpeedOf& speed_of)
      : seats_(homes.size()) {
    Dues dues;
    for (const std::size_t group : groups) dues.add(replicas[group]);
    absl::flat_hash_map<NodeId, std::size_t> places;
    for (const NodeId home : homes) {
      if (!places.try_emplace(home, nodes_.size()).second) continue;
      const double speed = speed_of(home);
      nodes_.push_back({.id = home,
                        .due = slices * dues.of(home) * speed,
                        .may_take = !Slowness{.speed = speed}.is_set_aside()});
    }
    for (const std::size_t group : groups) {
      add_seat(group, places.at(homes[group]), slices);
      for (const NodeId node : replicas[group])
        if (node != homes[group] && places.contains(node)) add_seat(group, places.at(node), 0);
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
  void write_to(SlicedHomes& sliced) {
    for (std::size_t group = 0; group < seats_.size(); ++group) {
      Seats& seats = seats_[group];
      if (seats.empty()) continue;
      std::ranges::sort(seats, {}, [](Seat seat) { return std::pair(-seat.held, seat.node); });
      sliced.homes[group] = nodes_[seats.front().node].id;
      int end = sliced.slices;
      for (std::size_t k = 1; k < seats.size() && seats[k].held > 0; ++k) {
        const int first = k == 1 ? 0 : end -= seats[k].held;
        sliced.guests.push_back({group, nodes_[seats[k].node].id, first, first + seats[k].held});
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
    double due = 0;
    bool may_take = false;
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
        if (!node.may_take) continue;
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

  std::vector<Node> nodes_;
  std::vector<Seats> seats_;  // By group.
};

}  // namespace

SlicedHomes spread(std::span<const NodeId> homes, std::span<const std::vector<NodeId>> replicas,
                   std::span<const std::size_t> fullest, int slices, const SpeedOf& speed_of) {
  SlicedHomes sliced{slices, {homes.begin(), homes.end()}};
  const auto is_settled = [&](NodeId home, const std::vector<NodeId>& nodes) {
    return home == nodes.front() && speed_of(home) == 1;
  };
  if (std::ranges::equal(homes, replicas, is_settled)) return sliced;

  std::vector<std::size_t> others;
  for (std::size_t group = 0; group < homes.size(); ++group)
    if (!std::ranges::binary_search(fullest, group)) others.push_back(group);
  for (const auto groups : {fullest, std::span<const std::size_t>(others)}) {
    if (groups.empty()) continue;
    Spreader spreader(homes, replicas, groups, slices, speed_of);
    for (int steps = 1; steps <= kMostExcessSteps; ++steps)
      if (spreader.level(1 + steps * kExcessStep)) break;
    spreader.write_to(sliced);
  }
  std::ranges::stable_sort(sliced.guests, {}, &Guest::group);
  return sliced;
}

double time_on(const SlicedHomes& sliced, std::span<const std::vector<NodeId>> replicas,
               const SpeedOf& speed_of) {
  absl::flat_hash_map<NodeId, int> loads;
  for (const NodeId home : sliced.homes) loads[home] += sliced.slices;
  for (const auto& [group, node, first, end] : sliced.guests) {
    loads[node] += end - first;
    loads[sliced.homes[group]] -= end - first;
  }
  Dues dues;
  for (const std::vector<NodeId>& nodes : replicas) dues.add(nodes);
  double longest = 0;
  for (const auto& [node, held] : loads) {
    const double due = sliced.slices * dues.of(node) * speed_of(node);
    longest = std::max(longest, due > 0 ? held / due : std::numeric_limits<double>::infinity());
  }
  return longest;
}

}  // namespace tarn::placement
