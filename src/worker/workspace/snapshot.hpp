// The arrays that a workspace can see, and the worker that is home to each group's blocks.
#pragma once

#include <algorithm>
#include <atomic>
#include <list>
#include <memory>
#include <vector>

#include "worker/workspace/array.hpp"

namespace tarn::workspace {

struct Home {
  NodeId node{};
  LogIndex index = 0;  // Where the snapshot reads the group.
  TARN_FIELDS(node, index)
};

using Homes = std::vector<std::pair<GroupId, Home>>;  // In order of group.

struct WorkspaceSpec {
  std::uint64_t id = 0;
  std::vector<ArraySpec> arrays;
  Homes homes;  // Of the groups in the snapshot.
  TARN_FIELDS(id, arrays, homes)
};

class Snapshot {
 public:
  explicit Snapshot(WorkspaceSpec spec) : spec_(std::move(spec)) {
    for (const ArraySpec& array : spec_.arrays) {
      arrays_.resize(std::max<std::size_t>(arrays_.size(), array.slot + 1));
      arrays_[array.slot] = std::make_unique<OpenArray>(array);
    }
  }

  const WorkspaceSpec& spec() const { return spec_; }

  // Each gives null for what is not in the snapshot.
  const OpenArray* array(Slot slot) const {
    return slot < arrays_.size() ? arrays_[slot].get() : nullptr;
  }
  const Home* home_of(GroupId group) const {
    const Homes& homes = *homes_.load(std::memory_order_acquire);
    const auto found = std::ranges::lower_bound(homes, group, {}, &Homes::value_type::first);
    return found == homes.end() || found->first != group ? nullptr : &found->second;
  }

  // Gives one node's groups to another, while other threads may call home_of(). spec() keeps the
  // first homes.
  void move_homes(NodeId from, NodeId to) {
    const auto is_moved = [&](const auto& entry) { return entry.second.node == from; };
    if (std::ranges::none_of(*homes_, is_moved)) return;
    for (auto& entry : later_homes_.emplace_back(*homes_))
      if (is_moved(entry)) entry.second.node = to;
    homes_ = &later_homes_.back();
  }

 private:
  WorkspaceSpec spec_;
  std::list<Homes> later_homes_;
  std::atomic<const Homes*> homes_ = &spec_.homes;
  std::vector<std::unique_ptr<OpenArray>> arrays_;
};

}  // namespace tarn::workspace
