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

// A further home of a group, for some of its slices. There are none in a calm cluster.
struct Guest {
  GroupId group{};
  layout::Slices slices = 0;
  Home home;
  TARN_FIELDS(group, slices, home)
};

// `guests` are in order of group.
std::span<const Guest> guests_in(std::span<const Guest> guests, GroupId group);

struct WorkspaceSpec {
  std::uint64_t id = 0;
  std::vector<ArraySpec> arrays;
  Homes homes;  // Of the groups in the snapshot.
  std::vector<Guest> guests;
  TARN_FIELDS(id, arrays, homes, guests)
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
    const Homes& homes = latest().homes;
    const auto found = std::ranges::lower_bound(homes, group, {}, &Homes::value_type::first);
    return found == homes.end() || found->first != group ? nullptr : &found->second;
  }
  const Home* home_of(const layout::Layout& layout, BlockNumber block) const;

  const std::vector<Guest>& guests() const { return latest().guests; }
  // A small number that differs between the nodes that are home to a group's blocks.
  std::uint8_t place_among_homes(GroupId group, NodeId node) const;

  // Gives one node's blocks to another, while other threads may call the rest. spec() keeps the
  // first homes.
  void move_homes(NodeId from, NodeId to);

 private:
  const WorkspaceSpec& latest() const { return *latest_.load(std::memory_order_acquire); }

  WorkspaceSpec spec_;
  std::list<WorkspaceSpec> later_;  // With homes and guests alone.
  std::atomic<const WorkspaceSpec*> latest_ = &spec_;
  std::vector<std::unique_ptr<OpenArray>> arrays_;
};

}  // namespace tarn::workspace
