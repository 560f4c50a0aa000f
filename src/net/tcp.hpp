// TCP sockets. They are made here and not by Asio, which would let child processes inherit them.
#pragma once

#include <memory>
#include <string>

#include "net/config/cluster.hpp"
#include "net/stream.hpp"

namespace tarn::net {

// Such as "node 3 at 10.0.0.7:7003".
std::string describe(const config::Node& node);

// Ordinary packets are Ethernet's. Large ones are as large as both machines are set up for, but one
// switch that is not loses them without a word. Loopback's are never limited, nor counted as large.
enum class Packets : std::uint8_t { kOrdinary, kLarge };

// Tries each of the host's addresses. Destroying the returned object gives up.
std::shared_ptr<void> connect_to(EventLoop& loop, const config::Node& node, Packets packets,
                                 Done<std::unique_ptr<Stream>> done);

// `among_other_hosts` says that some node of the cluster has another host.
Result<std::unique_ptr<Stream>> listen_on(EventLoop& loop, const config::Node& node,
                                          bool among_other_hosts);

// Null if nobody is waiting.
Result<std::unique_ptr<Stream>> accept_from(EventLoop& loop, Stream& listener);

void tune_as_shortcut(Stream& stream);
// Its packets ask to go last, and the kernel holds little that another connection could be sending.
void tune_for_saves(Stream& stream);

// What fills one of the stream's packets, or 0 if they are not large.
std::uint16_t large_packet_bytes(Stream& stream);

// What the kernel knows, so it is true even of a peer that is paused or starved.
struct Delivery {
  std::size_t unsent_bytes = 0;
  bool is_pending = false;  // Something that was written is not yet acknowledged.
  int timeouts = 0;         // In a row, over the oldest such packet. They take 0.2 s, and double.
  Duration since_received = Duration::max();
};
Delivery delivery_on(Stream& stream);

// Whether TCP takes its path for a very slow one, and so paces it or is late to resend.
bool is_held_back(Stream& stream);

// Its close will then be told at once, and not behind what can't be delivered.
void reset_on_close(Stream& stream);

std::uint16_t local_port(Stream& stream);
bool peer_is_loopback(Stream& stream);

}  // namespace tarn::net
