// A node's replicas of data groups.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "net/transport.hpp"
#include "store/blocks/handles.hpp"
#include "store/blocks/hot_blocks.hpp"
#include "store/blocks/leftovers.hpp"
#include "store/blocks/options.hpp"
#include "store/blocks/readers.hpp"
#include "store/blocks/router.hpp"
#include "store/blocks/split.hpp"

namespace tarn::blobs {
class Service;
}
namespace tarn::replication {
class Host;
class StateMachine;
}  // namespace tarn::replication

namespace tarn::blocks {

class RoomGuard;

// Serves the methods of blocks/protocol.hpp, and collects old versions and unused blobs. It is used
// on the transport's loop, and must outlive the loop's last task. It and the host may be destroyed
// in either order.
class Service {
 public:
  // It answers kNotLeader until `host` starts, which must be after `blobs` has. `replicas_of` reads
  // the newest cluster map.
  Service(
      NodeId self, net::Transport& transport, replication::Host& host, blobs::Service& blobs,
      ReplicasOf replicas_of, ServiceOptions options = {}, CheckHandles check_handles = nullptr,
      std::function<void(GroupId)> on_elected = [](GroupId) {});
  ~Service();

  // What the host's StateMachineFactory gives for a data group.
  std::unique_ptr<replication::StateMachine> make_state_machine(GroupId group);

  // The groups whose replicas here have yet to apply the log with which they recovered, or to copy
  // the blobs that they then lacked or have found damaged since.
  std::set<GroupId> incomplete();

  // See Server::tidy.
  void tidy();

  // The blobs of the group's current versions and unresolved transactions, as this replica has
  // them.
  std::vector<BlobId> blobs_in_use(GroupId group) const;

  std::vector<Reader> readers() const;
  // Takes time for each block of these arrays, and each old version.
  Leftovers leftovers(const std::set<ArrayId>& arrays) const;
  // The bytes of the blobs and staged patches of each user's open calls.
  std::map<UserNumber, std::uint64_t> uploads() const;
  std::map<GroupId, Estate> estates() const;
  // Begins a group that no disk has a log of with the blocks that a forebear's replica holds here.
  // It may fail, and can be repeated.
  void begin_from(GroupId forebear, GroupId heir, std::vector<NodeId> voters);
  RoomGuard& room();
  const std::vector<HotBlock>& hot_blocks() const;
  // The arrays that a lock holds in this node's replicas.
  std::vector<ArrayId> locked_by(const CallId& lock) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tarn::blocks
