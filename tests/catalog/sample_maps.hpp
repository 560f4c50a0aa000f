// Clusters of given shapes, and measures of their maps.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "store/catalog/placement.hpp"

namespace tarn::catalog {

inline Member member_on(std::uint32_t node, int machine, int racks = 1) {
  return {.id = NodeId{node},
          .machine = "m" + std::to_string(machine),
          .rack = "r" + std::to_string(machine % racks)};
}

// `nodes` says how many each machine has. Machines are dealt round the racks.
inline std::vector<Member> members_of(const std::vector<int>& nodes, int racks = 1) {
  std::vector<Member> members;
  for (std::size_t machine = 0; machine < nodes.size(); ++machine) {
    for (int node = 0; node < nodes[machine]; ++node) {
      members.push_back(member_on(members.size(), static_cast<int>(machine), racks));
    }
  }
  return members;
}

// How many different machines or racks the nodes have.
inline std::size_t spread(const ClusterMap& map, const std::vector<NodeId>& nodes,
                          std::string Member::*label) {
  std::set<std::string> labels;
  for (const NodeId node : nodes) labels.insert(find_member(map, node)->*label);
  return labels.size();
}

inline void expect_machines_apart(const ClusterMap& map) {
  for (const GroupId group : all_groups(map)) {
    const std::vector<NodeId>& replicas = replicas_of(map, group);
    EXPECT_GE(replicas.size(), kReplicas);
    EXPECT_EQ(spread(map, replicas, &Member::machine), replicas.size()) << number(group);
  }
}

inline std::map<NodeId, int> replica_counts(const ClusterMap& map) {
  std::map<NodeId, int> counts;
  for (const auto& replicas : map.groups) {
    for (const NodeId node : replicas) ++counts[node];
  }
  return counts;
}

}  // namespace tarn::catalog
