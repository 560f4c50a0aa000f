#include "placement/queues.hpp"

#include <cmath>

namespace tarn::placement {
namespace {

constexpr double kHalfLifeNs = 20e6;
constexpr double kColdCacheNs = 1e6;  // Another replica may have to load the block.
constexpr double kFetchNs = 2e6;

}  // namespace

NodeId Queues::choose(NodeId owner, std::span<const NodeId> replicas,
                      std::span<const NodeId> others, double now_ns) const {
  const std::lock_guard lock(mutex_);
  NodeId best = owner;
  double best_ns = wait_ns(owner, now_ns) - kColdCacheNs;
  for (const auto& [nodes, extra_ns] : {std::pair(replicas, 0.0), std::pair(others, kFetchNs)}) {
    for (const NodeId node : nodes) {
      const double ns = wait_ns(node, now_ns) + extra_ns;
      if (ns >= best_ns) continue;
      best = node;
      best_ns = ns;
    }
  }
  return best;
}

void Queues::begin(NodeId node) {
  const std::lock_guard lock(mutex_);
  ++queues_[node].under_way;
}

void Queues::end(NodeId node, double queued_ns, double ran_ns, double now_ns) {
  const std::lock_guard lock(mutex_);
  Queue& queue = queues_[node];
  queue = {queue.under_way - 1, std::max(queued_ns, queue.queued_ns_at(now_ns)), now_ns};
  ran_ns_.add(ran_ns);
}

// It fades, so that a node which was busy is tried again.
double Queues::Queue::queued_ns_at(double now_ns) const {
  return queued_ns * std::exp2(std::min(0.0, measured_at_ns - now_ns) / kHalfLifeNs);
}

double Queues::wait_ns(NodeId node, double now_ns) const {
  const auto found = queues_.find(node);
  if (found == queues_.end()) return 0;
  const Queue& queue = found->second;
  return queue.under_way * ran_ns_.value() + queue.queued_ns_at(now_ns) / 2;
}

}  // namespace tarn::placement
