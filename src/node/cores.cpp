#include "node/cores.hpp"

#include <unistd.h>

#include <algorithm>

namespace tarn::node {

std::span<const int> share_of(std::span<const int> cores, std::size_t rank, std::size_t nodes,
                              std::size_t threads) {
  if (rank >= nodes || nodes * threads > cores.size()) return cores;
  const std::size_t first = cores.size() * rank / nodes;
  return cores.subspan(first, cores.size() * (rank + 1) / nodes - first);
}

// The kernel tends to run a thread where its waker ran. Workers wake each other all the time, so
// left alone they pile up on some cores while others have none.
void CoreShare::keep_among(const std::vector<config::Node>& nodes, NodeId self,
                           std::size_t threads) {
  const auto rank = std::ranges::find(nodes, self, &config::Node::id) - nodes.begin();
  const std::span<const int> share = share_of(all_, rank, nodes.size(), threads);
  if (std::ranges::equal(share, own_)) return;
  own_.assign(share.begin(), share.end());
  for (const pid_t thread : os::threads_under(::getpid())) os::keep_to_cores(own_, thread);
}

}  // namespace tarn::node
