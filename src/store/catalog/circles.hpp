// A node's *circle* is itself, the followers of the groups that it leads, theirs, and so on. When
// it is lost, only those can share its work (placement/slices.hpp). That is two groups' worth, so
// it needs two ways out: a circle is as narrow as it gets without any one group.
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

  // Empty if it is wide enough. The node must lead a group.
  std::vector<NodeId> narrow_circle_of(NodeId node) const;
  // Gives two groups other followers, if that widens the circles on the whole.
  bool change_if_wider(Group one, Group other);

 private:
  struct Circle {
    std::vector<NodeId> narrowest;
    std::size_t width = 0;     // With all groups, plus that of the narrowest.
    std::vector<NodeId> seen;  // The nodes that it depends on, in order.
  };

  Circle measure(NodeId node) const;
  std::vector<NodeId> reach(NodeId node, std::optional<GroupId> without,
                            std::vector<GroupId>* ways) const;
  void exchange(Group& group);

  absl::flat_hash_map<NodeId, std::vector<Group>> led_;
  absl::flat_hash_map<NodeId, Circle> circles_;
};

}  // namespace tarn::catalog
