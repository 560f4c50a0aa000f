// Keeps a program's copy of the cluster's view of slow nodes.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "caller/loops/connection.hpp"
#include "placement/health.hpp"

namespace tarn::loops {

// Any thread may call it. It waits for news at three of the catalog's nodes, as any may be lost.
class HealthWatch {
 public:
  // `on_change` runs on the loop.
  HealthWatch(Connection& connection, std::function<void(const placement::Health&)> on_change);

  std::shared_ptr<const placement::Health> view() const;
  // How long the last node to recover had been unfit, or zero.
  Duration last_spell() const;

 private:
  void take(const placement::Health& news);
  void await_news(std::size_t replica);

  Connection& connection_;
  std::function<void(const placement::Health&)> on_change_;
  mutable std::mutex mutex_;
  std::shared_ptr<const placement::Health> view_ = std::make_shared<placement::Health>();
  std::map<NodeId, Time> unfit_since_;
  Duration last_spell_{};
};

}  // namespace tarn::loops
