// Looks up a host's name. Each look-up has a thread, so one that hangs holds up no other, and no
// exit.
#pragma once

// Asio picks its allocator by a macro of the standard library's, so that must come first.
#include <version>

#include <asio/ip/tcp.hpp>
#include <deque>
#include <memory>

#include "net/config/cluster.hpp"
#include "net/event_loop.hpp"

namespace tarn::net {

using Addresses = std::deque<asio::ip::tcp::endpoint>;

// `done` is called later, on the loop. Destroying the result gives up.
Result<std::shared_ptr<void>> look_up(EventLoop& loop, const config::Node& node,
                                      Done<Addresses> done);

// What the last look-up of its host that succeeded in this process found, if there was one.
Addresses known_addresses(const config::Node& node);

}  // namespace tarn::net
