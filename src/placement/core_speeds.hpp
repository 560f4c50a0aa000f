// How quickly each node's cores do the same work. A node can see how much of a core it gets, but
// not that the core is an older model, or shares its circuits with another machine's.
#pragma once

#include <map>
#include <mutex>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::placement {

struct Effort {
  std::int64_t work = 0;  // In units that are alike on all nodes.
  std::int64_t cpu_ns = 0;
  TARN_FIELDS(work, cpu_ns)

  void add(const Effort& other) {
    work += other.work;
    cpu_ns += other.cpu_ns;
  }
};

using Efforts = std::map<NodeId, Effort>;

// Any thread may call it.
class CoreSpeeds {
 public:
  void learn(const Efforts& of_launch);
  // Over the median node's. It is 1 unless the node was well behind twice running.
  double of(NodeId node) const;

 private:
  struct Speed {
    double last = 1;
    double published = 1;
  };

  mutable std::mutex mutex_;
  std::map<NodeId, Speed> speeds_;
};

}  // namespace tarn::placement
