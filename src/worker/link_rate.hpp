// The rate of this machine's link, as its node has measured it.
#pragma once

#include <atomic>

#include "net/weakly.hpp"
#include "node/worker_protocol.hpp"
#include "placement/links.hpp"

namespace tarn::worker {

class LinkRate {
 public:
  LinkRate(net::Transport& transport, NodeId node) : transport_(transport), node_(node) {}

  // For the whole worker, or 0 if it is not known. Any thread may call it.
  double ns_per_byte() const { return ns_per_byte_.load(std::memory_order_relaxed); }

  // Asks the node again, unless it did so a moment ago. For the loop's thread.
  void refresh() {
    const Time now = transport_.scheduler().now();
    if (now < due_) return;
    due_ = now + std::chrono::milliseconds(250);
    net::call(transport_, {node_}, node::GetLinkRate{}, {},
              lifetime_.guard([this](const Result<double>& ns_per_byte) {
                if (ns_per_byte.ok()) ns_per_byte_ = *ns_per_byte;
              }));
  }

 private:
  net::Transport& transport_;
  const NodeId node_;
  Time due_{};
  std::atomic<double> ns_per_byte_ = 0;
  net::Lifetime lifetime_;
};

}  // namespace tarn::worker
