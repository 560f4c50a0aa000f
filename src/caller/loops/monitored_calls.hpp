// Waits for many calls, until a node that they depend on is silent or holds all the others up.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "caller/loops/connection.hpp"
#include "caller/loops/hold_up_watch.hpp"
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
    Duration patience{};  // For each call, as patience() gives it.
    HoldUpWatch::Work work;
  };
  struct Overdue {
    NodeId node{};
    std::optional<Duration> held_up_for;  // Or else it is silent.
  };
  using Take = std::function<bool(std::size_t, Result<Buffer>)>;

  explicit MonitoredCalls(Connection& connection);

  // Gives each reply to `take` on the loop, until that returns false, all are in, or a node is to
  // be given up. Returns that node.
  std::optional<Overdue> call_each(std::vector<net::Request> requests, const Terms& terms,
                                   const Take& take);

  // Only on the loop. See FailureDetector::set_useless.
  void set_useless(NodeId node, bool useless) { detector_.set_useless(node, useless); }
  void relax_until(Time time) { detector_.relax_until(time); }
  void set_unfit(std::vector<NodeId> nodes) { hold_ups_.set_unfit(std::move(nodes)); }
  // Those that leave a ping unanswered for longer than load explains.
  std::vector<NodeId> silent_among(const std::vector<NodeId>& nodes);
  // The other nodes of a silent node's machine that don't answer either.
  std::vector<NodeId> silent_mates_of(NodeId node);

  // A call's own patience is the last resort, and its pings wait behind the worker's traffic. So it
  // is long.
  Duration patience() const;

 private:
  struct Wait;

  void watch(std::uint64_t name, const std::shared_ptr<Wait>& wait, const Terms& terms);
  bool is_heard_by_peers(NodeId node, Duration silence);
  void warn_of(NodeId silent, NodeId prompt);
  void follow_members();

  Connection& connection_;
  failure_detector::FailureDetector detector_;
  HoldUpWatch hold_ups_;
  std::uint64_t map_version_ = 0;  // Of the failure detector's machines.
  std::atomic<Duration> limit_{};  // The failure detector's, when the last wait ended.
  std::atomic<std::uint64_t> waits_ = 0;
};

}  // namespace tarn::loops
