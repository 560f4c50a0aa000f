// What a workspace can see, and where: its arrays, the instant of each group, and its homes.
#pragma once

#include <atomic>
#include <list>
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

  // The latest table. It never changes, and lasts as long as the snapshot.
  const HomeTable& homes() const { return *latest_.load(std::memory_order_acquire); }
  // Takes a table of a later epoch. One thread calls this, while others may call the rest.
  void set_homes(HomeTable homes);

 private:
  WorkspaceSpec spec_;
  std::list<HomeTable> tables_;
  std::atomic<const HomeTable*> latest_;
  std::vector<std::unique_ptr<OpenArray>> arrays_;
};

}  // namespace tarn::workspace
