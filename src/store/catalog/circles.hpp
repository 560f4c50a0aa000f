// When a node is lost, its work passes to the followers of the groups that it leads, to theirs, and
// so on (placement/slices.hpp). No group passes on more than its own work. A node's *circle* is
// those that can each get a sixteenth of its work in that way.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "base/ids.hpp"

namespace tarn::catalog {

class Circles {
 public:
  // A group's replicas, with the leader first.
  using Group = std::pair<GroupId, std::vector<NodeId>>;

  explicit Circles(const std::vector<Group>& groups);

  // Those that need another way out, or none if it is wide enough. The node must lead a group.
  std::vector<NodeId> narrow_circle_of(NodeId node) const;
  // Gives two groups other followers, if that widens the circles on the whole.
  bool change_if_wider(Group one, Group other);

 private:
  struct Circle {
    std::vector<NodeId> takers;    // With the node itself, in order.
    std::vector<NodeId> enclosed;  // If it is narrow, those that have no way out left.
  };

  Circle measure(NodeId node) const;
  void exchange(Group& group);

  absl::flat_hash_map<NodeId, std::vector<Group>> led_;
  absl::flat_hash_map<NodeId, Circle> circles_;
};

}  // namespace tarn::catalog
