// How the nodes of a local cluster divide their machine's cores.
#pragma once

#include <cstddef>
#include <span>

#include "base/os/process.hpp"
#include "net/config/cluster.hpp"

namespace tarn::node {

// The cores of node `rank` of `nodes`: an even share, or all if the nodes' threads outnumber them.
std::span<const int> share_of(std::span<const int> cores, std::size_t rank, std::size_t nodes,
                              std::size_t threads);

// Keeps a node to its share of the cores with which its process started.
class CoreShare {
 public:
  // If the share has changed, it moves all threads of this process and of its descendants there.
  void keep_among(const std::vector<config::Node>& nodes, NodeId self, std::size_t threads);

 private:
  const std::vector<int> all_ = os::allowed_cores();
  std::vector<int> own_ = all_;
};

}  // namespace tarn::node
