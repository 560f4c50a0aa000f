// A node's side of moving replicas: it changes the members of the groups that it leads, says
// whether its own replicas are complete, and drops those that have moved away.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "store/catalog/map_cache.hpp"
#include "store/catalog/protocol.hpp"
#include "store/catalog/service.hpp"
#include "store/replication/host.hpp"

namespace tarn::catalog {

// The next change that takes `members` towards `wanted`, or none if it is there. Learners are added
// first. Each is promoted before a voter is removed, or swapped for it if they share a machine or
// a rack.
std::optional<replication::MembershipChange> next_change(const ClusterMap& map,
                                                         const replication::Membership& members,
                                                         const std::vector<NodeId>& wanted);

class Reshaper {
 public:
  Reshaper(net::Transport& transport, replication::Host& host, NodeId self, MapCache& cache,
           blocks::Router& router, const ServiceOptions& options);

  // These do what their messages ask.
  void reshape(const Reshape& request, const Done<bool>& done);
  void check_replica(const CheckReplica& request, const Done<>& done);
  void has_split(const HasSplit& request, const Done<bool>& done);
  void has_left(const HasLeft& request, const Done<bool>& done);

  // See ProbeReply.
  std::map<GroupId, std::vector<NodeId>> astray() const;
  std::map<GroupId, GroupRange> misjudged() const;
  void drop_departed();

 private:
  void check_all(const std::vector<NodeId>& nodes, CheckReplica check,
                 const std::vector<NodeId>& need_blobs, std::function<void(const Status&)> done);
  void step(const Reshape& request, const Done<bool>& done);
  LogIndex last_index(GroupId group) const;
  Status check_current(const Reshape& request) const;
  Status for_caller(GroupId group, const Status& failure) const;
  std::set<GroupId> departed() const;
  void drop_if_left(GroupId group);

  net::Transport& transport_;
  replication::Host& host_;
  NodeId self_;
  MapCache& cache_;
  blocks::Router& router_;
  const ServiceOptions& options_;
  bool dropping_ = false;
  std::set<GroupId> asking_;  // Whether this node has left them.
};

}  // namespace tarn::catalog
