// Checks at a step's save that every write of its launches has reached a home.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "worker/failed_check.hpp"
#include "worker/protocol/saves.hpp"

namespace tarn::loops {

// One workspace's. Any thread may call it.
class WriteTally {
 public:
  // `sent` is as in Outcome::writes_sent. Each of the groups has a stored block that was written.
  void add(std::uint32_t step, std::uint64_t sent, const std::set<GroupId>& groups = {}) {
    if (sent == 0 && groups.empty()) return;
    const std::lock_guard lock(mutex_);
    steps_[step].sent += sent;
    steps_[step].groups.insert(groups.begin(), groups.end());
  }

  // With the replies of all homes. Steps are saved in order.
  Status check(std::uint32_t step, const worker::SaveStep::Reply& saved) {
    const std::lock_guard lock(mutex_);
    steps_.erase(steps_.begin(), steps_.lower_bound(step));
    const auto& [sent, groups] = steps_[step];
    if (sent != saved.writes_arrived)
      return worker::failed_check("{} writes were sent, and {} arrived", sent,
                                  saved.writes_arrived);
    for (const GroupId group : groups)
      if (!saved.staged.contains(group))
        return worker::failed_check("group {} was written, and has nothing to save", number(group));
    return {};
  }

 private:
  struct Written {
    std::uint64_t sent = 0;
    std::set<GroupId> groups;
  };

  std::mutex mutex_;
  std::map<std::uint32_t, Written> steps_;
};

}  // namespace tarn::loops
