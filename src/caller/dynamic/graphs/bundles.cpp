#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "caller/dynamic/graphs/graph.hpp"

namespace tarn::dynamic {
namespace {

// A value with more users is being broadcast, and they should not all run beside it.
constexpr std::size_t kMostUsersTogether = 8;
// Nor should even two, if its layer has too few chunks to keep a cluster busy.
constexpr Index kLeastWideLayer = 16;
constexpr Index kNowhere = -1;

class Cutter {
 public:
  explicit Cutter(const std::vector<GraphTask>& tasks)
      : tasks_(tasks), fan_out_(tasks.size()), home_(tasks.size(), kNowhere) {
    for (const GraphTask& task : tasks) ++widths_[task.layer];
  }

  std::vector<Bundle> cut(const std::vector<Index>& wanted) {
    for (const auto& [last, tree] : trees()) place(tree);
    for (Index task = 0; task < std::ssize(tasks_); ++task)
      if (home_[task] != kNowhere) list(task);
    for (const Index task : wanted) bundles_.at(home_.at(task)).kept.push_back(task);
    for (Bundle& bundle : bundles_) {
      for (std::vector<Index>* list : {&bundle.tasks, &bundle.taken, &bundle.kept}) {
        std::ranges::sort(*list);
        list->erase(std::unique(list->begin(), list->end()), list->end());
      }
    }
    return std::move(bundles_);
  }

 private:
  // Backwards: a task joins its users if they are all together, unless one of them gathers several
  // chunks of its layer. A tree goes by its last task.
  std::map<Index, std::vector<Index>> trees() {
    std::vector<std::vector<Index>> users(tasks_.size());
    std::vector<bool> is_gathered(tasks_.size());
    for (Index task = 0; task < std::ssize(tasks_); ++task) {
      std::map<Index, int> of_layer;
      for (const Index input : tasks_[task].inputs) ++of_layer[tasks_.at(input).layer];
      for (const Index input : tasks_[task].inputs) {
        users[input].push_back(task);
        if (of_layer[tasks_[input].layer] > 1) is_gathered[input] = true;
      }
    }
    std::vector<Index> tree_of(tasks_.size());
    std::iota(tree_of.begin(), tree_of.end(), 0);
    std::map<Index, std::vector<Index>> members;
    for (Index task = std::ssize(tasks_) - 1; task >= 0; --task) {
      if (tasks_[task].is_repeatable) continue;
      std::set<Index> using_it;
      for (const Index user : users[task]) using_it.insert(tree_of[user]);
      fan_out_[task] = using_it.size();
      if (using_it.size() == 1 && !is_gathered[task]) tree_of[task] = *using_it.begin();
      members[tree_of[task]].push_back(task);
    }
    return members;
  }

  // Forwards: a tree joins the only bundle that it must wait for.
  void place(const std::vector<Index>& tree) {
    std::map<Index, std::set<Index>> sources;  // By stage.
    std::set<Index> broadcasting;
    bool has_own_data = false;
    for (const Index task : tree) {
      for (const Index input : tasks_[task].inputs) {
        has_own_data |= tasks_[input].is_read;
        if (home_[input] == kNowhere) continue;
        sources[bundles_[home_[input]].stage].insert(home_[input]);
        const bool is_wide = widths_[tasks_[input].layer] >= kLeastWideLayer;
        if (fan_out_[input] > (is_wide ? kMostUsersTogether : 1)) broadcasting.insert(home_[input]);
      }
    }
    const bool is_light = std::ranges::all_of(tree, [&](Index t) { return tasks_[t].is_light; });
    Index joined = std::ssize(bundles_);
    if (!sources.empty() && sources.rbegin()->second.size() == 1) {
      const Index latest = *sources.rbegin()->second.begin();
      if (is_light || (!broadcasting.contains(latest) && !has_own_data)) joined = latest;
    }
    if (joined == std::ssize(bundles_))
      bundles_.push_back({.stage = sources.empty() ? 0 : sources.rbegin()->first + 1});
    for (const Index task : tree) home_[task] = joined;
  }

  void list(Index task) {
    Bundle& bundle = bundles_[home_[task]];
    bundle.tasks.push_back(task);
    for (const Index input : tasks_[task].inputs) {
      if (home_[input] == kNowhere) {
        bundle.tasks.push_back(input);
      } else if (home_[input] != home_[task]) {
        bundle.taken.push_back(input);
        bundles_[home_[input]].kept.push_back(input);
      }
    }
  }

  const std::vector<GraphTask>& tasks_;
  std::vector<std::size_t> fan_out_;  // How many trees use it.
  std::vector<Index> home_;           // A repeatable task has none.
  std::map<Index, Index> widths_;     // Of layers.
  std::vector<Bundle> bundles_;
};

}  // namespace

std::vector<Bundle> cut_into_bundles(const std::vector<GraphTask>& tasks,
                                     const std::vector<Index>& wanted) {
  return Cutter(tasks).cut(wanted);
}

}  // namespace tarn::dynamic
