// All of a node that stores data, with no I/O of its own. The node process and the simulator both
// run it.
#pragma once

#include <memory>
#include <vector>

#include "net/transport.hpp"
#include "store/blobs/options.hpp"
#include "store/blocks/options.hpp"
#include "store/catalog/records.hpp"
#include "store/catalog/service.hpp"
#include "store/replication/host.hpp"
#include "store/server/protocol.hpp"
#include "store/storage/disk.hpp"

namespace tarn::server {

struct ServerOptions {
  replication::HostOptions replication;
  blobs::ServiceOptions blobs;
  blocks::ServiceOptions blocks;
  catalog::ServiceOptions catalog;
  std::uint64_t cluster = 0;  // Its ID. A store that was made for another is refused.
  std::vector<NodeId> nodes;  // The members, as far as this node was told. By default, the first.
  // These three are as in FoundingOptions, and are called on the loop.
  std::optional<replication::FoundingId> adopted;
  std::function<bool(replication::FoundingId)> use_order = [](auto) { return false; };
  Task on_joined = [] {};
};

// Serves methods 100 to 499, and those of server/protocol.hpp. It is used on the transport's loop,
// and must outlive the loop's last task. `transport` and `disk` outlive it.
class Server {
 public:
  // `first` is the map with which the cluster began (catalog::first_map), the same on every node
  // and after every restart. It doesn't list a node that joined later.
  Server(NodeId self, net::Transport& transport, storage::Disk& disk, catalog::ClusterMap first,
         ServerOptions options = {});
  ~Server();

  // Reads the disk and starts to serve. Call it once. It doesn't wait for other nodes. After a
  // fault, such as a disk that can't be read has an unknown format or is another's, the node should
  // exit.
  void start(Done<> done);

  // The newest map that this node has heard of. See also catalog::ServiceOptions::on_map.
  const catalog::ClusterMap& map() const;
  // Whether a client's key is valid: see catalog::Rights.
  Status check_key(const std::string& user, std::uint32_t generation);
  catalog::Allowances& allowances();
  // Frees the space that would be freed in time. It is for a node that is soon to stop, as
  // no program has been connected to any node for a second. Call it a few times before then.
  void tidy();
  // Only once start() has succeeded.
  NodeStatus status();
  const replication::Host& host() const;
  // See blocks::Service.
  std::vector<BlobId> blobs_in_use(GroupId group) const;
  std::map<GroupId, blocks::Estate> estates() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tarn::server
