// TCP sockets. They are made here and not by Asio, which would let child processes inherit them.
#pragma once

#include <memory>
#include <string>

#include "net/config/cluster.hpp"
#include "net/stream.hpp"

namespace tarn::net {

// Such as "node 3 at 10.0.0.7:7003".
std::string describe(const config::Node& node);

// Tries each of the host's addresses. Destroying the returned object gives up.
std::shared_ptr<void> connect_to(EventLoop& loop, const config::Node& node,
                                 Done<std::unique_ptr<Stream>> done);

// `among_other_hosts` says that some node of the cluster has another host.
Result<std::unique_ptr<Stream>> listen_on(EventLoop& loop, const config::Node& node,
                                          bool among_other_hosts);

// Null if nobody is waiting.
Result<std::unique_ptr<Stream>> accept_from(EventLoop& loop, Stream& listener);

void tune_as_shortcut(Stream& stream);

std::uint16_t local_port(Stream& stream);
bool peer_is_loopback(Stream& stream);

}  // namespace tarn::net
