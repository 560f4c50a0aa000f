// Whether a node holds all that it should, so that another node's disk may be taken away.
#pragma once

#include <set>

#include "store/blocks/service.hpp"
#include "store/catalog/service.hpp"
#include "store/replication/host.hpp"

namespace tarn::server {

class Readiness {
 public:
  Readiness(NodeId self, Scheduler& scheduler, const replication::Host& host,
            catalog::Service& catalog, blocks::Service& blocks)
      : self_(self), scheduler_(scheduler), host_(host), catalog_(catalog), blocks_(blocks) {}

  // Asks the catalog for the map, until it answers. Call it once the node has started.
  void confirm_map();
  // See NodeStatus.
  std::set<GroupId> incomplete();

 private:
  void rule_out(GroupId group);
  bool is_only_coming(const replication::ReplicaStatus& replica) const;

  NodeId self_;
  Scheduler& scheduler_;
  const replication::Host& host_;
  catalog::Service& catalog_;
  blocks::Service& blocks_;
  bool knows_map_ = false;
  std::set<GroupId> maybe_left_here_;  // Of those that were moving when this node started.
};

}  // namespace tarn::server
