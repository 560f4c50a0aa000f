// Between the nodes that cluster.toml lists and the members that the catalog knows.
#pragma once

#include <vector>

#include "net/config/cluster.hpp"
#include "store/catalog/placement.hpp"

namespace tarn::node {

inline Result<catalog::ClusterMap> first_map_of(const config::Cluster& cluster) {
  const auto& founders = cluster.founders.empty() ? cluster.nodes : cluster.founders;
  std::vector<catalog::Member> members;
  members.reserve(founders.size());
  for (const config::Node& node : founders) {
    members.push_back({node.id, node.host, node.port, node.machine, node.rack});
  }
  return catalog::first_map(std::move(members));
}

inline std::vector<config::Node> nodes_of(const catalog::ClusterMap& map) {
  std::vector<config::Node> nodes;
  nodes.reserve(map.members.size());
  for (const catalog::Member& member : map.members) {
    nodes.push_back({member.id, member.host, member.port, member.machine, member.rack});
  }
  return nodes;
}

}  // namespace tarn::node
