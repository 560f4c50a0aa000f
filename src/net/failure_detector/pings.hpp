// Tells a node that has stopped from one that is busy or far.
//
// Pings go straight to the node, on the control lane, so they wait behind no relay, worker or bulk
// data. How long is too long follows from how long the other pings take.
#pragma once

#include <map>
#include <span>

#include "net/transport.hpp"
#include "net/weakly.hpp"

namespace tarn::failure_detector {

// Time is counted in ticks, so that a pause of this process is nobody's silence.
inline constexpr Duration kTick = std::chrono::milliseconds(25);

// It lives on the transport's loop.
class Pings {
 public:
  explicit Pings(net::Transport& transport) : transport_(transport) {}

  // Call it every kTick while there is anything to watch.
  // The silences of `jury`, which are among `nodes`, show what load explains.
  void tick(std::span<const NodeId> nodes, std::span<const NodeId> jury);

  // Pings it now, and not at the next tick.
  void hurry(NodeId node);

  // How long the node has left a ping unanswered.
  Duration silence(NodeId node) const;
  // The silence that load doesn't explain.
  Duration limit() const { return limit_; }

 private:
  struct Ping {
    Duration silence{};
    Duration rest{};  // Since its last ping ended.
    bool asked = false;
    bool unanswered = false;
    Time watched;
  };

  void ping(NodeId node);
  void review_limit(std::span<const NodeId> nodes);

  static constexpr Duration kLeastLimit = 6 * kTick;

  net::Transport& transport_;
  std::map<NodeId, Ping> pings_;
  Duration slowest_{};  // Of recent answers. It fades with the ticks.
  Duration limit_ = kLeastLimit;
  net::Lifetime lifetime_;
};

}  // namespace tarn::failure_detector
