// Learns which nodes hold a convoy up, so that its next run routes less to them.
//
// Each of a convoy's planners sees only its own loop, and none sees what a machine spends on saves,
// its network or other programs. When a worker ran out of work shows the sum of all those.
#pragma once

#include <map>

#include "base/ids.hpp"

namespace tarn::placement {

// How one run went.
struct Finishes {
  std::map<NodeId, double> ns;  // From its start until each node ran out of work.
  double routed_ns = 0;         // The work that its routes dealt to the mean node.

  // Of a loop that ran beside it.
  void add(const Finishes& other);
};

class Lags {
 public:
  // How far the node is taken to start behind the others, as a part of the mean node's routed work.
  double of(NodeId node) const;
  void learn(const Finishes& run);

 private:
  std::map<NodeId, double> lags_;
};

}  // namespace tarn::placement
