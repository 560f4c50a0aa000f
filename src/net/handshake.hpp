// How the two ends of a new TCP connection prove who they are.
//
// The dialler says hello. The listener refuses, or proves that it knows the dialler's key. The
// dialler proves the same. Both proofs cover the hello and a fresh nonce from each end. Off
// loopback, TLS then starts with a key derived likewise.
#pragma once

#include <functional>
#include <memory>

#include "net/link.hpp"
#include "net/sockets.hpp"

namespace tarn::net {

// What a node or a client knows about itself.
struct Credentials {
  std::uint64_t cluster = 0;
  Caller self;
  std::uint32_t generation = 0;  // Of a client's key.
  config::Secret secret{};
  ConnectionOptions options;
};

struct Admitted {
  Peer peer;
  std::unique_ptr<Stream> stream;
};

// Destroying the object that either returns gives up. Their faults give only the cause.

std::shared_ptr<void> dial(EventLoop& loop, const Credentials& credentials,
                           const config::Node& node, Lane lane, Done<std::unique_ptr<Stream>> done);

// Reads at most a kilobyte from a peer that has proved nothing.
std::shared_ptr<void> admit(EventLoop& loop, const Credentials& credentials,
                            NodeTransport::KeyCheck check_key, std::unique_ptr<Stream> stream,
                            Done<Admitted> done);

}  // namespace tarn::net
