// How the two ends of a new TCP connection prove who they are.
//
// The dialler says hello. The listener refuses, or proves that it knows the dialler's key. The
// dialler proves the same. Both proofs cover the hello and a fresh nonce from each end. Off
// loopback, TLS then starts with a key derived likewise, in the process that will use the
// connection.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "net/link.hpp"
#include "net/sockets.hpp"
#include "net/stream.hpp"

namespace tarn::net {

// What a node or a client knows about itself.
struct Credentials {
  std::uint64_t cluster = 0;
  Caller self;
  std::uint32_t generation = 0;  // Of a client's key.
  config::Secret secret{};
  ConnectionOptions options;
  std::uint64_t home = 0;  // As in config::Cluster.
};

// The worker to which a connection is to be handed. A node that dials for a worker of its own
// vouches for the user; a client's user is its key's.
struct Shortcut {
  ProgramId program{};  // 0 if the connection is for the node.
  std::string user;
  TARN_FIELDS(program, user)
};

// A connection whose other end has proved who it is.
struct Connection {
  Peer peer;
  Side side{};
  // Set while TLS has still to start. It is good for this connection alone.
  std::optional<config::Secret> tls_key;
  bool fell_back = false;  // To ordinary packets, as large ones were lost. Only the dialler knows.
  TARN_FIELDS(peer, side, tls_key)

  ProgramId program{};     // As in Shortcut.
  std::uint64_t home = 0;  // Of the node that was dialled.
  std::unique_ptr<Stream> stream;
};

// What a node asks before it lets a connection in.
struct Admission {
  NodeTransport::KeyCheck check_key;
  std::function<bool(ProgramId, const Caller&)> grants_shortcut;
};

// Destroying the object that either returns gives up. Their faults give only the cause.

// kDenied if a node of this cluster refuses the key. kInvalid if the two ends don't belong
// together, for which either may be to blame.
std::shared_ptr<void> dial(EventLoop& loop, const Credentials& credentials,
                           const config::Node& node, Lane lane, Shortcut shortcut,
                           Done<Connection> done);

// Reads at most a kilobyte from a peer that has proved nothing.
std::shared_ptr<void> admit(EventLoop& loop, const Credentials& credentials, Admission admission,
                            std::unique_ptr<Stream> stream, Done<Connection> done);

// Starts TLS if the connection needs it, and then opens `link` or closes it.
void open_when_secure(EventLoop& loop, Link& link, Connection connection);

}  // namespace tarn::net
