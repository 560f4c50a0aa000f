// Which nodes would fail together.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "store/catalog/records.hpp"

namespace tarn::catalog {

inline bool contains(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

// Every node that is asked about must be one of the members.
class Topology {
 public:
  explicit Topology(const std::vector<Member>& members);

  std::size_t machines() const { return machines_; }

  // Racks are numbered from 0.
  std::size_t rack_of(NodeId node) const { return sites_.at(node).rack; }

  // False if `node` is among `others` or, unless there is only one machine, shares one with them.
  bool may_join(NodeId node, const std::vector<NodeId>& others) const;

  // How many of `others` are in the rack of `node`.
  std::size_t rack_mates(NodeId node, const std::vector<NodeId>& others) const;
  // The fewest that a node can have among this many others, if they are spread over the racks.
  std::size_t least_rack_mates(std::size_t others) const { return others / racks_; }

 private:
  struct Site {
    std::size_t machine = 0;
    std::size_t rack = 0;
  };

  absl::flat_hash_map<NodeId, Site> sites_;
  std::size_t machines_ = 0;
  std::size_t racks_ = 0;
};

}  // namespace tarn::catalog
