// A node that was added after the backup to which the others have been restored has no backup, and
// keeps the history that they have left behind. Two of them can be a group's majority. So a node
// hears none that is newer than its own map, until one that it does know has vouched for it.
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

// Gives the highest ID that the receiver knows for a member's. kBusy if it remembers no map.
struct GetLastMember {
  static constexpr net::Method kMethod = 596;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = NodeId;
  replication::FoundingId founding{};
  TARN_FIELDS(founding)
};

// It is used on the loop, and must outlive the loop's last task.
class Newcomers {
 public:
  // `transport` is the one behind `door`. `shut_out` is told why this node must not serve, or ok.
  Newcomers(NodeId self, net::Transport& transport, Door& door, const replication::Host& host,
            catalog::Service& catalog, std::function<void(Status)> shut_out);

  // The operator's word that no disk was restored, or that its loss is accepted.
  void trust_all() { trusts_all_ = true; }

 private:
  Status check(const net::Caller& caller, replication::FoundingId founding) const;
  // Empty if it remembers no map, as on an emptied disk. It then hears everybody.
  std::optional<NodeId> last_member();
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
  NodeId last_member_{};
  bool trusts_all_ = false;
  std::set<NodeId> doubted_;  // Within the last moment.
  std::set<NodeId> introducing_;
  std::optional<NodeId> disowned_by_;
};

}  // namespace tarn::server
