// Holds back edits of arrays for a moment, so that a program that keeps losing races for them gets
// its turn. See Pause.
#pragma once

#include <list>

#include "base/scheduler.hpp"
#include "store/catalog/directory.hpp"

namespace tarn::catalog {

class Pauses {
 public:
  explicit Pauses(Scheduler& scheduler) : scheduler_(scheduler) {}

  void set(const Pause& pause, const std::string& user, const Directory& directory);
  bool is_behind(const Pause& pause, const std::string& user) const;
  // Runs `then` once the pauses that hold back this edit now have ended. Later ones don't count, so
  // no edit waits for longer than Pause::kLongest, unless the operator sends a kAll again.
  void await(const Edit& edit, const std::string& user, const Directory& directory, Task then);

 private:
  struct Held {
    std::string user;
    Pause pause;
    std::uint64_t serial = 0;
    std::vector<std::function<void(const Status&)>> waiting;
  };

  void end(const std::function<bool(const Held&)>& is_over);

  Scheduler& scheduler_;
  std::list<Held> held_;  // Oldest first. One that was sent again has several, side by side.
  std::uint64_t serials_ = 0;
};

}  // namespace tarn::catalog
