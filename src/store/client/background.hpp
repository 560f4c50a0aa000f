// Work that goes on after the operation that started it has returned.
#pragma once

#include <map>

#include "base/scheduler.hpp"
#include "base/status.hpp"

namespace tarn::store {

class Background {
 public:
  explicit Background(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Call the result once, when the work has ended.
  [[nodiscard]] Task start();

  // See Client::drain.
  void drain(Done<> done);

 private:
  void wake_if_idle();

  Scheduler& scheduler_;
  std::size_t running_ = 0;
  std::map<std::uint64_t, Done<>> waiters_;
  std::uint64_t last_waiter_ = 0;
};

}  // namespace tarn::store
