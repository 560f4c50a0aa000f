#include "node/cores.hpp"

#include <sched.h>

#include <algorithm>
#include <vector>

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
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) return;
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  const auto rank =
      std::ranges::find(cluster.nodes, self, &config::Node::id) - cluster.nodes.begin();
  CPU_ZERO(&allowed);
  for (const int core : share_of(cores, rank, cluster.nodes.size(), cluster.threads)) {
    CPU_SET(core, &allowed);
  }
  ::sched_setaffinity(0, sizeof allowed, &allowed);  // If this fails, only time is lost.
}

}  // namespace tarn::node
