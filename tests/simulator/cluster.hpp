// Simulated machines, each with a disk and, while it is up, the server that a real node runs.
#pragma once

#include <set>
#include <vector>

#include "simulator/ledger.hpp"
#include "simulator/plan.hpp"
#include "simworld/world.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/client.hpp"
#include "store/server/server.hpp"

namespace tarn::sim {

class Cluster {
 public:
  Cluster(World& world, const Plan& plan, Ledger& ledger);

  const std::vector<NodeId>& nodes() const { return nodes_; }
  // Its cluster.toml is kept up to date.
  store::Client& make_client(Process& process, store::ClientOptions options = {}) const;
  Disk& disk(NodeId node) { return *machines_[number(node)].disk; }
  // Null until the node has started, and while it is down.
  server::Server* server(NodeId node) const { return machines_[number(node)].server; }
  // The newest that any node has had.
  const catalog::ClusterMap& map() const { return map_; }

  // Whether the node's disk has ever held the blob, for the group or one that it came of, though a
  // fault may have destroyed that copy.
  bool has_stored(NodeId node, GroupId group, const BlobId& blob) const {
    const std::set<storage::BlobKey>& stored = machines_[number(node)].stored;
    if (stored.contains({group, blob})) return true;
    for (std::uint32_t forebear = 0; forebear < map_.last_tier().first; ++forebear) {
      if (catalog::heirs_of(map_, GroupId{forebear}, catalog::tier_of(map_, group))
              .contains(group) &&
          stored.contains({GroupId{forebear}, blob}))
        return true;
    }
    return false;
  }

  // Adds a machine, which is down and no member yet.
  catalog::Member add_machine();

  // These do nothing if the node is already up, or already down.
  void start(NodeId node);
  void crash(NodeId node, bool power_lost);
  // The node never starts again.
  void lose(NodeId node);
  // Nor does one that is down and has been retired, but nobody misses it.
  void retire(NodeId node) { machines_[number(node)].retired = true; }
  bool lost(NodeId node) const { return machines_[number(node)].lost; }

  // The maps that a node has on another folder are not the cluster's.
  void set_on_own_folder(NodeId node, bool own) { machines_[number(node)].on_own_folder = own; }
  void take_map_back(catalog::ClusterMap map) { map_ = std::move(map); }
  // Nodes start with new keys from now on, which are only for the stores of this founding.
  void adopt(replication::FoundingId founding, bool ends_shares) {
    adopted_ = founding;
    adoption_ends_shares_ = ends_shares;
  }
  // The operator has kept a copy of the order to found the cluster, and uses it.
  void repeat_order() { ordered_.reset(); }
  // From now on their operator leaves them running.
  void keep_drained_nodes() { keeps_drained_nodes_ = true; }

  // These hold for nodes that start from now on.
  void allow_splits() { splits_ = true; }
  void set_room_for_blobs(NodeId node, bool has_room) {
    machines_[number(node)].has_room = has_room;
  }

  // The node and its clock keep this error until it is set again.
  void set_wall_clock_error(NodeId node, std::chrono::seconds error);

  // Says what keeps the cluster from having three whole, caught-up replicas of everything, or is
  // empty if nothing does.
  std::string ailment();
  void log_status();

 private:
  struct Machine {
    Disk* disk = nullptr;
    server::Server* server = nullptr;
    std::chrono::seconds wall_clock_error{};
    std::set<storage::BlobKey> stored{};
    bool lost = false;
    bool has_room = true;
    bool on_own_folder = true;
    bool retired = false;  // It has been drained, and its operator has turned it off.
  };

  void on_map(const catalog::ClusterMap& map);
  void on_started(NodeId node, server::Server& server, const Status& status);
  std::string ailment_of(GroupId group, const std::map<NodeId, server::NodeStatus>& statuses) const;

  World& world_;
  const Plan& plan_;
  Ledger& ledger_;
  std::vector<NodeId> nodes_;
  std::vector<Machine> machines_;
  catalog::ClusterMap first_;
  catalog::ClusterMap map_;
  bool keeps_drained_nodes_ = false;
  bool splits_ = plan_.grows();
  std::optional<replication::FoundingId> ordered_;  // The one that used up the order.
  std::optional<replication::FoundingId> adopted_;
  bool adoption_ends_shares_ = false;
};

}  // namespace tarn::sim
