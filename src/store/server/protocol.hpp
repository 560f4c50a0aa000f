// What an operator asks of a node's store: methods 590 to 599.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "net/transport.hpp"
#include "store/blobs/protocol.hpp"
#include "store/blocks/hot_blocks.hpp"
#include "store/blocks/readers.hpp"
#include "store/catalog/records.hpp"
#include "store/replication/host.hpp"

namespace tarn::server {

struct NodeStatus {
  NodeId node{};
  std::uint64_t map_version = 0;
  Status log_health;  // While it is not ok, the log can't be written or the disk hangs.
  std::vector<replication::ReplicaStatus> replicas;
  blobs::NodeStatus blobs;
  std::vector<blocks::HotBlock> hot_blocks;
  // The groups of which the node should hold a replica, and lacks the log or the blocks that were
  // saved before it started, or has found some damaged. The catalog is among them until the node
  // has heard which groups are its own. While there are any, the node is not `up`.
  std::set<GroupId> incomplete;
  Status refusal;        // Why its store takes no part in the cluster, if it does not.
  bool is_full = false;  // It has lately refused a block for lack of room.
  std::vector<blocks::Reader> readers;
  std::set<GroupId> undivided;  // See blocks::Estate.
  bool is_forgotten = false;    // See catalog::Belonging.
  TARN_FIELDS(node, map_version, log_health, replicas, blobs, hot_blocks, incomplete, refusal,
              is_full, readers, undivided, is_forgotten)
};

// kBusy while the node is still reading its disk.
struct GetStatus {
  static constexpr net::Method kMethod = 590;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = NodeStatus;

  TARN_FIELDS()
};

// Brings the operator's order to the first node, which may be unable to use it up by itself.
// kDenied unless the operator sends it, and kBusy while the node is still reading its disk.
struct OrderFounding {
  static constexpr net::Method kMethod = 594;
  static constexpr net::Lane kLane = net::Lane::kControl;
  struct Reply {
    bool is_founded = false;
    std::optional<replication::FoundingId> proposed;  // Every node has pledged itself to it.
    TARN_FIELDS(is_founded, proposed)
  };

  std::optional<replication::FoundingId> founding;  // With none, it only asks.
  TARN_FIELDS(founding)
};

// Host::force_recovery(), for `tarn recover`. kDenied unless the operator sends it, and kBusy while
// the node is still reading its disk.
struct ForceRecovery {
  static constexpr net::Method kMethod = 591;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::vector<GroupId>;

  bool accept_loss = false;
  // With `accept_loss`: the groups of which no node has a log, and the voters to begin them with.
  std::map<GroupId, std::vector<NodeId>> lost_groups;
  // And the groups whose best log has voters that are gone, and new ones, of which the first has
  // it.
  std::map<GroupId, std::vector<NodeId>> stranded_groups;
  // In place of all that, it only has the node recall its last map: see catalog::Service.
  bool only_recall_map = false;
  // The stranded groups that have taken their new voters, and may have moved on.
  std::vector<GroupId> revived_groups;
  // If the catalog is to go back: the newest map that any node has. Its next leader may not know of
  // that node.
  std::optional<catalog::ClusterMap> newest_map;
  // The groups of which no node has a log, but whose blocks one holds in a replica of a forebear.
  struct Orphan {
    GroupId forebear{};
    NodeId holder{};
    std::vector<NodeId> voters;
    TARN_FIELDS(forebear, holder, voters)
  };
  std::map<GroupId, Orphan> orphans;
  // If there are any, it only has the node give up its replicas of these: see Host::overrule.
  std::vector<GroupId> overruled;
  // With `accept_loss`: see Host::expect_voters.
  std::map<GroupId, std::vector<NodeId>> voters;
  TARN_FIELDS(accept_loss, lost_groups, stranded_groups, only_recall_map, revived_groups,
              newest_map, orphans, overruled, voters)
};

}  // namespace tarn::server
