// The work of the catalog's leader, for as long as it leads: probe, tidy, plan, move, and again.
#pragma once

#include <map>
#include <memory>

#include "store/catalog/freezer.hpp"
#include "store/catalog/janitor.hpp"
#include "store/catalog/monitor.hpp"
#include "store/catalog/purger.hpp"

namespace tarn::catalog {

// Lives until its last callback has run. All that it decides is in the log, so its successor simply
// goes on.
class Steward : public std::enable_shared_from_this<Steward> {
 public:
  Steward(net::Transport& transport, Replica& replica, const MapCache& cache, Janitor& janitor,
          Purger& purger, Freezer& freezer, blocks::Router& router, const ServiceOptions& options);

  // Starts a round now, or as soon as the one under way has ended.
  void wake();
  // Calls `then` once every node that answers has the present map, or with false if this node stops
  // leading first.
  void announce(std::function<void(bool)> then);
  void retire();

 private:
  void outrun_nodes();
  void plan();
  // Gives whether a split is due, or soon will be. Replicas are not balanced before it.
  bool plan_split();
  void start_split(std::uint32_t children);
  void divide_all();
  void divide(GroupId group);
  void record(const Entry& entry, const Task& then);
  void rest();
  void advance(GroupId group);
  void on_step(GroupId group, const std::vector<NodeId>& replicas, const Result<bool>& arrived);

  Scheduler& scheduler_;
  Replica& replica_;
  Janitor& janitor_;
  Purger& purger_;
  Freezer& freezer_;
  blocks::Router& router_;
  Monitor monitor_;
  Duration interval_;
  std::optional<Duration> split_after_;
  std::pair<std::size_t, Time> members_since_;  // How many there are, and since when.
  std::set<GroupId> dividing_;
  bool retired_ = false;
  bool in_round_ = false;
  bool woken_ = false;
  std::uint64_t rounds_ = 0;
  std::vector<std::function<void(bool)>> announcements_;  // They wait for the next round.
  std::map<GroupId, int> advancing_;  // How many steps of each move have been refused.
  // The version and health for which there was last nothing to do.
  std::pair<std::uint64_t, Health> settled_;
};

}  // namespace tarn::catalog
