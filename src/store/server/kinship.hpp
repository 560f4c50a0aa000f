// Tells whether a store from before foundings had identities is of this cluster, by comparing its
// logs with those of their other voters.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "store/replication/excerpt.hpp"

namespace tarn::server {

using replication::Excerpt;
using replication::Likeness;

// Between nodes. The reply has the groups of which the receiver has a whole log.
struct CompareLogs {
  static constexpr net::Method kMethod = 593;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::map<GroupId, std::pair<Likeness, Excerpt>>;
  std::map<GroupId, Excerpt> logs;
  TARN_FIELDS(logs)
};

// `has_identity` says that the host's store was founded with one, so that no older store is of its
// cluster.
CompareLogs::Reply compare_logs(const replication::Host& host, bool has_identity,
                                const CompareLogs& request);

// It is used on the loop, while the host hears no other, and must outlive the loop's last task.
class Kinship {
 public:
  enum class Verdict : std::uint8_t {
    kUnknown,   // Some voters have yet to answer.
    kKin,       // Or nobody is left who could say otherwise.
    kDisputed,  // Either this store or the others are wrong.
    kStranger,  // Most voters of some group contradict it.
  };

  Kinship(NodeId self, net::Transport& transport, const replication::Host& host)
      : self_(self), transport_(transport), host_(host) {}

  // Asks the voters again, and calls `heard` after each answer.
  void ask(const std::set<NodeId>& members, const Task& heard);
  // The host is about to hear others, and its logs to change.
  void end() { is_over_ = true; }
  // It waits only for those that are among `members`.
  Verdict verdict(const std::set<NodeId>& members) const;

 private:
  std::vector<NodeId> judges_of(const replication::ReplicaStatus& replica,
                                const std::set<NodeId>& members) const;
  Verdict verdict_on(const replication::ReplicaStatus& replica,
                     const std::set<NodeId>& members) const;

  NodeId self_;
  net::Transport& transport_;
  const replication::Host& host_;
  bool is_over_ = false;
  std::set<NodeId> asking_;
  std::map<NodeId, std::map<GroupId, Likeness>> answers_;
};

}  // namespace tarn::server
