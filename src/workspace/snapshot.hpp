// The arrays that a workspace can see, and the worker that is home to each group's blocks.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "workspace/array.hpp"

namespace tarn::workspace {

struct Home {
  NodeId node{};
  LogIndex index = 0;  // Where the snapshot reads the group.
  TARN_FIELDS(node, index)
};

struct WorkspaceSpec {
  std::uint64_t id = 0;
  std::vector<ArraySpec> arrays;
  absl::btree_map<GroupId, Home> homes;  // Of the groups in the snapshot.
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
    const auto found = spec_.homes.find(group);
    return found == spec_.homes.end() ? nullptr : &found->second;
  }

 private:
  WorkspaceSpec spec_;
  std::vector<std::unique_ptr<OpenArray>> arrays_;
};

}  // namespace tarn::workspace
