// Who belongs to the cluster, as one node sees it. A catalog that has gone back may have forgotten
// nodes, which still hold groups of the history that it has lost. Those must not pass for the
// cluster's own. See "Two histories" in docs/internals/replication.md.
#pragma once

#include <functional>
#include <optional>

#include "store/catalog/map_cache.hpp"
#include "store/replication/host.hpp"

namespace tarn::catalog {

class Belonging {
 public:
  // `on_rollback` is as in replication::HostOptions.
  Belonging(NodeId self, Scheduler& scheduler, replication::Host& host, MapCache& cache,
            blocks::Router& router, std::function<void(std::uint64_t)> on_rollback);

  // Call it once the host has read its log. `applied` is the map of this node's catalog, if any.
  void read_last_map(const ClusterMap& applied);
  // The last that the catalog sent, perhaps before this node restarted.
  const std::optional<ClusterMap>& remembered() const { return remembered_; }
  // Logs the cached map, unless the node is forgotten.
  void remember_map();

  // By the cached map or the remembered one.
  bool is_member(NodeId node) const;
  // As replication::HostOptions::may_meet.
  bool may_meet(GroupId group, NodeId stranger) const;

  // Asks the catalog whether it has forgotten this node, until it answers.
  void check();
  // Not ok if it has. The node must then serve no program.
  Status standing() const;
  // Whether it has, or the answer is awaited. The answer reports the rollback for all its replicas.
  bool may_be_forgotten() const { return is_forgotten_ || awaits_answer_; }

 private:
  bool is_forgotten_by(const ClusterMap& current, const ClusterMap& known) const;

  NodeId self_;
  Scheduler& scheduler_;
  replication::Host& host_;
  MapCache& cache_;
  blocks::Router& router_;
  std::function<void(std::uint64_t)> on_rollback_;
  std::optional<ClusterMap> remembered_;
  bool is_checking_ = false;
  bool awaits_answer_ = false;
  bool is_forgotten_ = false;
};

}  // namespace tarn::catalog
