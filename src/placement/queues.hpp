// Picks a replica for an `on` outside any loop, from what this program's earlier ones met.
#pragma once

#include <map>
#include <mutex>
#include <span>

#include "base/ids.hpp"
#include "placement/average.hpp"

namespace tarn::placement {

// Any thread may call it. Times are on any one clock.
class Queues {
 public:
  // The owner, unless a call would start much sooner on one of its `replicas` or, failing that,
  // on one of `others`, which must fetch the block.
  NodeId choose(NodeId owner, std::span<const NodeId> replicas, std::span<const NodeId> others,
                double now_ns) const;

  void begin(NodeId node);
  // The call waited `queued_ns` for a thread, and then ran for `ran_ns`.
  void end(NodeId node, double queued_ns, double ran_ns, double now_ns);

 private:
  struct Queue {
    int under_way = 0;
    double queued_ns = 0;  // The longest recent wait, which shows other programs' calls too.
    double measured_at_ns = 0;

    double queued_ns_at(double now_ns) const;
  };

  double wait_ns(NodeId node, double now_ns) const;

  mutable std::mutex mutex_;
  std::map<NodeId, Queue> queues_;
  Average ran_ns_{0};
};

}  // namespace tarn::placement
