// An operator who empties one node's disk after another, each as soon as the last says it is up.
#pragma once

#include "simulator/cluster.hpp"

namespace tarn::sim {

class DiskSwapper {
 public:
  DiskSwapper(World& world, Ledger& ledger, Cluster& cluster)
      : world_(world), ledger_(ledger), cluster_(cluster) {}

  void start();
  void stop() { stopped_ = true; }

 private:
  void replace_next();
  void await_up(NodeId node);

  World& world_;
  Ledger& ledger_;
  Cluster& cluster_;
  std::size_t turn_ = 0;
  bool stopped_ = false;
};

}  // namespace tarn::sim
