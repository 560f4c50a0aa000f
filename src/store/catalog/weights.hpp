// How much each node should hold and lead, where the usual node's weight is 1.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "store/catalog/protocol.hpp"

namespace tarn::catalog {

// Nodes that are nearly alike, or of which nothing is known, weigh just the same. So do the threads
// of a cluster on one machine, which share its cores.
class Weights {
 public:
  Weights(const ClusterMap& map, const std::map<NodeId, Capacity>& capacities);

  double of_disk(NodeId node) const { return find(disks_, node); }
  double of_threads(NodeId node) const { return find(threads_, node); }

 private:
  using Unusual = absl::flat_hash_map<NodeId, double>;

  static Unusual weigh(const std::map<NodeId, double>& amounts);
  static double find(const Unusual& weights, NodeId node) {
    const auto found = weights.find(node);
    return found == weights.end() ? 1 : found->second;
  }

  Unusual disks_;
  Unusual threads_;
};

}  // namespace tarn::catalog
