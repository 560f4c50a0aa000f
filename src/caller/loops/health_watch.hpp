// Keeps a program's copy of the cluster's view of slow nodes.
#pragma once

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

 private:
  void take(const placement::Health& news);
  void await_news(std::size_t replica);

  Connection& connection_;
  std::function<void(const placement::Health&)> on_change_;
  mutable std::mutex mutex_;
  std::shared_ptr<const placement::Health> view_ = std::make_shared<placement::Health>();
};

}  // namespace tarn::loops
