// How a worker, which can open no connection, gets its shortcuts from its node.
#pragma once

#include <functional>
#include <memory>

#include "net/handshake.hpp"
#include "net/stream.hpp"
#include "net/traffic.hpp"
#include "net/weakly.hpp"

namespace tarn::net {

// From a worker to its own node: connect me to my program's worker on `node`.
struct OpenShortcut {
  static constexpr Method kMethod = kOpenShortcut;
  static constexpr Lane kLane = Lane::kControl;
  NodeId node{};
  Lane lane{};
  TARN_FIELDS(node, lane)
  using Reply = Nothing;
};

// From a worker to its own node, for each connection that it was handed.
struct ShortcutClosed {
  static constexpr Method kMethod = kShortcutClosed;
  static constexpr Lane kLane = Lane::kControl;
  TARN_FIELDS()
};

// From a worker to its own node: what it has sent on shortcuts since it last said.
struct ShortcutTraffic {
  static constexpr Method kMethod = kShortcutTraffic;
  static constexpr Lane kLane = Lane::kControl;
  Traffic sent;
  TARN_FIELDS(sent)
};

// From a node to its own workers: the link to `node` is cut, so go through the nodes.
struct CloseShortcuts {
  static constexpr Method kMethod = kCloseShortcuts;
  static constexpr Lane kLane = Lane::kControl;
  NodeId node{};
  TARN_FIELDS(node)
};

// Sends `connection` over the node's end of a worker's handover socket. Never blocks.
Status hand_over(int socket, Connection connection);

// The worker's end.
class Handovers {
 public:
  // `take` is given each connection, or a fault in place of one that was lost on the way.
  Handovers(EventLoop& loop, os::Descriptor socket, std::function<void(Result<Connection>)> take);

 private:
  void receive();

  EventLoop& loop_;
  Stream socket_;
  std::function<void(Result<Connection>)> take_;
  Lifetime lifetime_;
};

}  // namespace tarn::net
