// Checks, all through a run, that every blob is on two voters. A copy that a fault has destroyed
// counts, as that is the one loss which the promise allows for.
#pragma once

#include <vector>

#include "simulator/cluster.hpp"

namespace tarn::sim {

class Custody {
 public:
  Custody(World& world, Ledger& ledger, Cluster& cluster)
      : world_(world), ledger_(ledger), cluster_(cluster) {}

  // Starts to check the blobs that leaders' logs name: often, and very often while replicas move.
  void start();
  // A caller that names a blob was told that its upload had succeeded.
  void on_request(const net::Request& request);

 private:
  void check_logged(GroupId group, const server::Server& leader);
  void check_uploaded(GroupId group, const std::vector<blocks::ArrayWrites>& writes);

  World& world_;
  Ledger& ledger_;
  Cluster& cluster_;
};

}  // namespace tarn::sim
