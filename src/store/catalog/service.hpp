// The catalog's part of a node. Every node has one, whether or not it is a replica of the catalog.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "net/transport.hpp"
#include "store/blocks/leftovers.hpp"
#include "store/blocks/split.hpp"
#include "store/catalog/records.hpp"

namespace tarn::replication {
class Host;
class StateMachine;
}  // namespace tarn::replication
#include "store/storage/usage.hpp"

namespace tarn::catalog {

class Allowances;
class Belonging;
class Lengths;
class Rights;

using BytesByUser = std::map<UserNumber, std::uint64_t>;

struct ServiceOptions {
  // A node that stays away for this long has its replicas rebuilt on others.
  Duration repair_after = std::chrono::minutes(10);
  // A removed array can be brought back for this long, unless its room is needed.
  Duration keep_deleted = std::chrono::days(7);
  // Groups split once the members have been the same for this long, if they are then too few.
  std::optional<Duration> split_after = std::chrono::seconds(2);
  // Whether a node that is set aside counts as away, and is not merely short of cores.
  std::function<bool(NodeId)> is_faulty = [](NodeId) { return true; };
  std::uint32_t threads = 0;   // Of each of the node's workers. It leads groups in proportion.
  std::vector<NodeId> listed;  // The members as far as this node was told, which the map may lack.
  bool adoption_ends_shares = false;  // As in the node's key.
  std::uint64_t key_mark = 0;  // Changes when the nodes' key does, and gives none of it away.
  // Called on the loop each time that this node learns a newer map, which may list new members.
  std::function<void(const ClusterMap&)> on_map;
  // Called after Host::drop() of a replica that has moved away, so that its blobs can be deleted.
  std::function<void(GroupId)> on_drop;
  // The groups of which this node has blobs, which a crash can leave behind after on_drop.
  std::function<std::vector<GroupId>()> groups_with_blobs;
  // Whether the node is still copying the records of runs from one of these.
  std::function<bool(const std::set<NodeId>&)> fetches_runs = [](const auto&) { return false; };
  // As in blocks::Service.
  std::function<std::map<GroupId, blocks::Estate>()> estates = [] {
    return std::map<GroupId, blocks::Estate>{};
  };
  // What the node tells the catalog's leader of its disk.
  std::function<std::uint64_t()> disk_bytes = [] { return 0; };
  std::function<storage::Usage()> disk_usage = [] { return storage::Usage{}; };
  std::function<bool()> disk_hangs = [] { return false; };
  std::function<bool()> disk_is_full = [] { return false; };
  std::function<bool()> disk_needs_room = [] { return false; };
  std::function<bool()> disk_has_just_refused = [] { return false; };  // A block.
  std::function<bool()> disk_was_short_lately = [] { return false; };  // For a worker.
  // As in blocks::Service.
  std::function<blocks::Leftovers(const std::set<ArrayId>&)> leftovers = [](const auto&) {
    return blocks::Leftovers{};
  };
  std::function<BytesByUser()> uploads = [] { return BytesByUser{}; };
  // As in node::Supervisor.
  std::function<std::map<std::string, std::uint64_t>()> workers_files = [] {
    return std::map<std::string, std::uint64_t>{};
  };
  std::function<bool(ProgramClass, const std::set<std::string>&)> take_disk_below =
      [](ProgramClass, const auto&) { return false; };
  // As blocks::RoomGuard's admit_entry() and count().
  std::function<Status(bool stays_tiny)> check_room = [](bool) { return Status{}; };
  std::function<void(std::size_t)> on_logged = [](std::size_t) {};
};

// Serves the methods of catalog/protocol.hpp. While this node leads the catalog, it also finishes
// removals and moves replicas. It is used on the transport's loop, and must outlive the loop's
// last task.
class Service {
 public:
  // `first` is the map with which the cluster began (placement.hpp), the same on every node and
  // after every restart. Whoever assembles the node bootstraps kCatalogGroup on each node of
  // `first.catalog`.
  Service(net::Transport& transport, replication::Host& host, NodeId self, ClusterMap first,
          ServiceOptions options = {});
  ~Service();

  // What the host's factory returns for kCatalogGroup. Any node may come to need it.
  std::unique_ptr<replication::StateMachine> make_state_machine();

  // The newest map that this node has heard of.
  const ClusterMap& map() const;
  // Call it once the host has read its log.
  void read_last_map();
  // Takes up the map that the catalog last sent, perhaps before this node restarted. This is for a
  // catalog that has been lost: otherwise it could be one of a history that the cluster has left
  // behind.
  void recall_map();
  // The same for one that another node remembers, if it is newer.
  void recall_map(const ClusterMap& map);
  Belonging& belonging();
  Rights& rights();
  Lengths& lengths();
  Allowances& allowances();
  // See server::Server::tidy.
  void tidy();
  // Asks the group's leader whether the group has committed to going on without `node`.
  void has_left(GroupId group, NodeId node, Done<bool> done);

  // Tells the catalog of a replication::HostOptions::on_rollback, until it has heard.
  void report_rollback(std::uint64_t sign);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tarn::catalog
