// The Transports of real processes: a node's, a client's and a worker's.
//
// Make, use and destroy each on its loop's thread, or while the loop is not running; and destroy
// it before the loop, and not from one of its own callbacks. Destroying one closes its connections
// and drops the callbacks of unfinished calls. A Responder that outlives it does nothing.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/os/file.hpp"
#include "base/version/version.hpp"
#include "net/config/cluster.hpp"
#include "net/config/keys.hpp"
#include "net/event_loop.hpp"
#include "net/traffic.hpp"
#include "net/transport.hpp"

namespace tarn::net {

// A larger request or reply fails its call with kLimit.
inline constexpr std::size_t kMaxPayloadBytes = std::size_t{1} << 30;

struct ConnectionOptions {
  std::string version = version::kProtocol;  // The two ends must agree.
  // Other traffic is always encrypted. This lets tests and benchmarks use TLS on one machine, and
  // only they should set it. It is off because loopback has no listener to fear, and a call of 512
  // KiB takes 637 µs of processor time with TLS, not 267 (docs/internals/network.md). It has no
  // journal entry of its own; journal/shortcuts.md has TLS's design.
  bool encrypt_loopback = false;
};

// One end of each of the socket pairs between a node and a worker.
struct WorkerSockets {
  os::Descriptor control;
  os::Descriptor bulk;
  os::Descriptor handover;  // Carries connections from the node to the worker.
};

// The node's ends, and the worker's.
Result<std::pair<WorkerSockets, WorkerSockets>> make_worker_sockets();

// A peer that doesn't answer a node directly.
struct Unreachable {
  NodeId node{};
  std::optional<NodeId> detour;  // The node through which it does.
  TARN_FIELDS(node, detour)
};

class ClientTransport : public Transport {
 public:
  // Replaces the nodes that it avoids(), as relays and in trees too.
  virtual void set_avoided(std::vector<NodeId> nodes) = 0;
  // Replaces the list of nodes. Calls to a node that left it, or moved, fail with kUnreachable.
  // Seeds that joined after all of these can still be called, as the list may be out of date.
  virtual void set_nodes(std::vector<config::Node> nodes) = 0;
  // Replaces the seeds, which are at first the nodes of cluster.toml.
  virtual void set_seeds(std::vector<config::Node> seeds) = 0;
};

class NodeTransport : public Transport {
 public:
  // As for a client, with no seeds.
  virtual void set_avoided(std::vector<NodeId> nodes) = 0;
  virtual void set_nodes(std::vector<config::Node> nodes) = 0;

  // The port that it listens on, which the system chose if the node's own was given as 0.
  virtual std::uint16_t port() const = 0;

  // Forwards to and from the worker at the other end of `sockets`. Its requests carry `user`. Only
  // nodes, the operator and `user` may call it.
  virtual void attach_worker(ProgramId program, std::string user, WorkerSockets sockets) = 0;
  // Calls to the worker, pending ones too, now fail with `why`, under the code kNoWorker.
  // When a worker's sockets close, its calls wait half a second for this before they fail with a
  // vaguer reason.
  virtual void detach_worker(ProgramId program, Status why) = 0;

  // Of the peers that it has had need of in the last few seconds.
  virtual std::vector<Unreachable> unreachable() const = 0;
  // Whether it reaches no node on another machine, although clients may still reach it.
  virtual bool is_cut_off() const = 0;

  // Whether anything has come straight from that node within this time.
  virtual bool has_heard(NodeId node, Duration lately) const = 0;

  // Since it started. Its workers tell it of their shortcuts' share a tenth of a second late.
  virtual Traffic sent() const = 0;
  // Grows with the work that its link is given: bulk data either way, and what its workers send.
  virtual std::uint64_t bytes_carried() const = 0;

  // How many clients are connected. A client never closes a connection for being idle.
  virtual std::size_t clients() const = 0;

  // `hook` is told when the last connection of a client (Caller::client) to this node has closed.
  // The client may still be alive, and connect again.
  virtual void on_client_closed(std::function<void(const Caller&)> hook) = 0;

  // Clients' keys for which `check_key` gives a fault are refused, and their present connections
  // are closed. The client is told kDenied, or else kUnreachable. Call this again whenever its
  // answers change.
  using KeyCheck = std::function<Status(const std::string& user, std::uint32_t generation)>;
  virtual void set_key_check(KeyCheck check_key) = 0;
};

// Listens at once, or fails with kIo naming the address. Connections are made when first needed.
Result<std::unique_ptr<NodeTransport>> make_node_transport(EventLoop& loop,
                                                           const config::Cluster& cluster,
                                                           NodeId self, const config::NodeKey& key,
                                                           ConnectionOptions options = {});

std::unique_ptr<ClientTransport> make_client_transport(EventLoop& loop,
                                                       const config::Cluster& cluster,
                                                       const config::ClientKey& key,
                                                       ConnectionOptions options = {});

// `on_node_lost` runs once, if the node closes its sockets.
std::unique_ptr<Transport> make_worker_transport(EventLoop& loop, Address self,
                                                 WorkerSockets sockets, Task on_node_lost);

}  // namespace tarn::net
