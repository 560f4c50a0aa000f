// Waits for many calls for as long as the nodes that they depend on are alive, however slow.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "caller/loops/connection.hpp"
#include "net/failure_detector/failure_detector.hpp"

namespace tarn::loops {

// Any thread but the loop's may call it.
class MonitoredCalls {
 public:
  struct Terms {
    std::vector<NodeId> nodes;  // Any of which can hold the calls up.
    // How long a silent node is worth waiting for, given its silence so far. The waiting thread
    // asks this again when that time is up, until the answer is no more than the silence.
    std::function<Duration(NodeId, Duration)> grace;
    Duration patience{};        // For each call, as patience() gives it.
    Time chosen = Time::max();  // A node that has been set aside since then counts as silent.
  };
  using Take = std::function<bool(std::size_t, Result<Buffer>)>;

  explicit MonitoredCalls(Connection& connection);

  // Gives each reply to `take` on the loop, until that returns false, all are in, or a node has
  // been silent beyond its grace. Returns that node.
  std::optional<NodeId> call_each(std::vector<net::Request> requests, const Terms& terms,
                                  const Take& take);

  // Only on the loop. See FailureDetector::set_useless.
  void set_useless(NodeId node, bool useless) { detector_.set_useless(node, useless); }
  void relax_until(Time time) { detector_.relax_until(time); }
  void set_slow(const std::vector<NodeId>& set_aside) { detector_.set_slow(set_aside); }
  // Those that leave a ping unanswered for longer than load explains.
  std::vector<NodeId> silent_among(const std::vector<NodeId>& nodes);
  // The other nodes of a silent node's machine that don't answer either.
  std::vector<NodeId> silent_mates_of(NodeId node);

  // A call's own patience is the last resort, and its pings wait behind the worker's traffic. So it
  // is long.
  Duration patience() const;

 private:
  struct Wait;

  void warn_of(NodeId silent, NodeId prompt);
  void follow_members();

  Connection& connection_;
  failure_detector::FailureDetector detector_;
  std::uint64_t map_version_ = 0;  // Of the failure detector's machines.
  std::atomic<Duration> limit_{};  // The failure detector's, when the last wait ended.
  std::atomic<std::uint64_t> waits_ = 0;
};

}  // namespace tarn::loops
