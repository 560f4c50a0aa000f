// What travels on an authenticated connection: a fixed header, then a payload.
#pragma once

#include <array>
#include <cstdint>
#include <type_traits>

#include "net/config/keys.hpp"
#include "net/transport.hpp"

namespace tarn::net {

inline constexpr Method kPing = 0;        // Takes the route of ordinary traffic.
inline constexpr Method kDirectPing = 1;  // Takes no relay.
inline constexpr Method kBranch = 2;      // One branch of call_each's tree.
inline constexpr Method kOpenShortcut = 3;
inline constexpr Method kShortcutClosed = 4;
inline constexpr Method kDetourPing = 5;  // From a node that can't reach its destination directly.
inline constexpr Method kCloseShortcuts = 6;
inline constexpr Method kLinkProbe = 7;  // A node sends its bytes back.
inline constexpr Method kShortcutTraffic = 8;
inline constexpr Method kDoubtRelay = 9;
inline constexpr Method kCallBack = 10;  // From a node that could not open a bulk connection.
inline constexpr Method kHasHeard = 11;
inline constexpr Method kSendBundle = 650;  // Between workers. Its reply is empty.

// A ping's reply repeats this much of it, which is more than one Ethernet packet holds. So a link
// that loses only large packets loses a full ping, in either direction.
inline constexpr std::size_t kFullPingBytes = 1600;
inline Payload full_ping() { return {Buffer::adopt(std::vector<std::byte>(kFullPingBytes))}; }

// Replication and blobs have few peers and many bytes, so they never go through the grid.
constexpr bool goes_direct(Method method) {
  return method == kDirectPing || method == kDetourPing || method == kLinkProbe ||
         method == kCallBack || (method >= 100 && method < 300);
}

// Names a call on one connection. A node that forwards a call gives it a number of its own.
using CallNumber = std::uint64_t;
inline constexpr CallNumber kOneWay = 0;

// A request on its way.
struct Envelope {
  Caller caller;
  Request request;
  std::uint8_t detours = 0;  // How often it has been sent to a relay.
};

enum class FrameKind : std::uint8_t {
  kRequest = 1,
  kReply = 2,
  kFault = 3,    // The payload is a Status.
  kGoodbye = 4,  // The sender has no unanswered calls on this connection, and will make no more.
};

// Sent as it lies in memory.
struct Header {
  std::uint32_t payload_bytes = 0;
  FrameKind kind{};
  std::uint8_t detours = 0;
  Method method = 0;
  CallNumber call = kOneWay;
  ProgramId to_program{};
  NodeId to_node{};
  // The caller, which is believed only if a node sent the frame.
  NodeId from_node{};
  ProgramId from_program{};
  std::uint64_t client = 0;
  Caller::Role role{};
  std::array<std::uint8_t, 3> unused{};
  // Where the payload's largest piece begins. It is received at the start of a page, so that a blob
  // goes to the disk with no copy.
  std::uint32_t largest_piece_at = 0;
  std::array<char, config::kMaxUserName> user{};
};
static_assert(sizeof(Header) == 88 && std::has_unique_object_representations_v<Header>);

inline Header request_header(CallNumber call, const Envelope& envelope) {
  const auto& [caller, request, detours] = envelope;
  Header header{.kind = FrameKind::kRequest,
                .detours = detours,
                .method = request.method,
                .call = call,
                .to_program = request.to.program,
                .to_node = request.to.node,
                .from_node = caller.address.node,
                .from_program = caller.address.program,
                .client = caller.client,
                .role = caller.role};
  caller.user.copy(header.user.data(), header.user.size());
  return header;
}

inline Caller caller_in(const Header& header) {
  return {header.role,
          std::string(header.user.begin(), std::ranges::find(header.user, '\0')),
          {header.from_node, header.from_program},
          header.client};
}

}  // namespace tarn::net
