// What a workspace can see, and where: its arrays, the instant of each group, and its homes.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "placement/home_table.hpp"
#include "worker/workspace/array.hpp"

namespace tarn::workspace {

using placement::HomeTable;

using BlockKey = std::pair<Slot, BlockNumber>;

struct WorkspaceSpec {
  std::uint64_t id = 0;
  std::vector<ArraySpec> arrays;
  // Where the snapshot reads each of its groups, in order of group.
  std::vector<std::pair<GroupId, LogIndex>> indices;
  TARN_FIELDS(id, arrays, indices)
};

class Snapshot {
 public:
  Snapshot(WorkspaceSpec spec, HomeTable homes);

  const WorkspaceSpec& spec() const { return spec_; }

  // Each gives nothing for what is not in the snapshot.
  const OpenArray* array(Slot slot) const {
    return slot < arrays_.size() ? arrays_[slot].get() : nullptr;
  }
  std::optional<LogIndex> index_of(GroupId group) const;
  std::optional<NodeId> home_of(const BlockKey& key) const;  // Its array must be.

  const HomeTable& homes() const { return homes_; }

 private:
  WorkspaceSpec spec_;
  HomeTable homes_;
  std::vector<std::unique_ptr<OpenArray>> arrays_;
};

}  // namespace tarn::workspace
