// Decides when a read that any replica could serve is worth asking of a second one.
#pragma once

#include <map>

#include "base/ids.hpp"
#include "base/scheduler.hpp"

namespace tarn::blobs {

// It goes only by the replies that it has seen, and must outlive the scheduler's tasks.
class Hedger {
 public:
  explicit Hedger(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Whether a reply of that node has just been overdue. It is then best asked last.
  bool is_late(NodeId node) const;
  // For a request that is being sent. Call the result when that ends, with whether it was served.
  // If it is overdue first, `hedge` may be called, which gives whether it has asked another node.
  std::function<void(bool)> watch(NodeId node, std::function<bool()> hedge);

 private:
  // Where all replicas are slow, asking twice only adds to their work. So hedges must be earned.
  static constexpr int kRepliesPerHedge = 4;
  static constexpr int kMostCredit = 8 * kRepliesPerHedge;

  Scheduler& scheduler_;
  Duration usual_{};
  int credit_ = kMostCredit;
  std::map<NodeId, Time> late_until_;
};

}  // namespace tarn::blobs
