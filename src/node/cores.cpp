#include "node/cores.hpp"

#include <algorithm>

#include "base/os/process.hpp"

namespace tarn::node {

std::span<const int> share_of(std::span<const int> cores, std::size_t rank, std::size_t nodes,
                              std::size_t threads) {
  if (rank >= nodes || nodes * threads > cores.size()) return cores;
  const std::size_t first = cores.size() * rank / nodes;
  return cores.subspan(first, cores.size() * (rank + 1) / nodes - first);
}

// The kernel tends to run a thread where its waker ran. Workers wake each other all the time, so
// left alone they pile up on some cores while others have none.
void keep_to_own_cores(const config::Cluster& cluster, NodeId self) {
  const auto rank =
      std::ranges::find(cluster.nodes, self, &config::Node::id) - cluster.nodes.begin();
  os::keep_to_cores(share_of(os::allowed_cores(), rank, cluster.nodes.size(), cluster.threads));
}

}  // namespace tarn::node
