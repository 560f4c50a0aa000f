// A node that was added after the backup to which the others have been restored has no backup, and
// keeps the history that they have left behind. Two of them can be a group's majority. So a node
// hears none that its own maps don't list, until one that it does know has vouched for it.
#pragma once

#include <functional>
#include <set>

#include "store/catalog/service.hpp"
#include "store/replication/host.hpp"
#include "store/server/door.hpp"

namespace tarn::server {

// To a node that is not being heard. It answers with Introduce.
struct Doubt {
  static constexpr net::Method kMethod = 594;
  static constexpr net::Lane kLane = net::Lane::kControl;
  replication::FoundingId founding{};
  TARN_FIELDS(founding)
};

// Gives whether the sender is heard from now on. If not, neither the catalog nor any member knew of
// it at some moment after this was sent. kBusy if that can't be told yet.
struct Introduce {
  static constexpr net::Method kMethod = 595;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  replication::FoundingId founding{};
  std::set<NodeId> members;  // By the sender's last map.
  TARN_FIELDS(founding, members)
};

// Gives whether the receiver has known `node` for a member.
struct Vouch {
  static constexpr net::Method kMethod = 596;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  replication::FoundingId founding{};
  NodeId node{};
  TARN_FIELDS(founding, node)
};

// It is used on the loop, and must outlive the loop's last task.
class Newcomers {
 public:
  // `transport` is the one behind `door`. `shut_out` is told why this node must serve no more.
  Newcomers(NodeId self, net::Transport& transport, Door& door, const replication::Host& host,
            catalog::Service& catalog, std::function<void(Status)> shut_out);

  // The operator's word that no disk was restored, or that its loss is accepted.
  void trust_all() { trusts_all_ = true; }

 private:
  Status check(const net::Caller& caller, replication::FoundingId founding) const;
  bool knows(NodeId node);
  // One that remembers no map, as on an emptied disk, hears everybody.
  bool hears(NodeId node);
  void doubt(NodeId node);
  void introduce_to(NodeId node);
  void inquire(NodeId node, const Introduce& said, Done<bool> done);

  NodeId self_;
  net::Transport& transport_;
  Door& door_;
  const replication::Host& host_;
  catalog::Service& catalog_;
  std::function<void(Status)> shut_out_;
  std::set<NodeId> known_;
  bool trusts_all_ = false;
  std::set<NodeId> doubted_;  // Within the last moment.
  std::set<NodeId> introducing_;
};

}  // namespace tarn::server
