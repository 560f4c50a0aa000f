// Connects recovery::Machine to the world: it tells it the time, answers its questions and makes
// its pauses. It holds the program's one table of nodes.
#pragma once

#include <mutex>

#include "caller/loops/monitored_calls.hpp"
#include "caller/recovery/machine.hpp"

namespace tarn::loops {

// How often a silent or slow node or a lost worker has made this thread run some work again.
std::uint64_t setbacks_so_far();

class Recovery {
 public:
  Recovery(Connection& connection, MonitoredCalls& calls)
      : connection_(connection), calls_(calls) {}

  recovery::Machine machine_for(recovery::Lessons& lessons);
  // Gives an action that is no question, once its pause is over. Not on the loop.
  recovery::Action decide(recovery::Machine& machine, recovery::Event event,
                          const std::function<Status()>& find_obstacle = {});
  // Call it before choosing homes.
  void recheck_suspects();

  struct LockedNodes {
    std::lock_guard<std::mutex> lock;
    recovery::NodeTable& table;

    recovery::NodeTable* operator->() const { return &table; }
  };
  // For one call, from any thread.
  LockedNodes nodes() const { return {std::lock_guard(mutex_), nodes_}; }

 private:
  // With what only the program as a whole knows.
  void complete(recovery::Setback& setback);
  // Gives whether deleted arrays have now given up room on the disks.
  bool make_room();
  recovery::Action tell(recovery::Machine& machine, const recovery::Event& event);

  Connection& connection_;
  MonitoredCalls& calls_;
  mutable std::mutex mutex_;
  mutable recovery::NodeTable nodes_;
  std::shared_ptr<const catalog::ClusterMap> map_;  // That the table has its members from.
};

}  // namespace tarn::loops
