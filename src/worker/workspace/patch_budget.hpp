// Bounds the elements that a step saves as patches. They go through a group's log, and all its
// replicas keep them in memory, so beyond this bound a changed block is saved whole.
#pragma once

#include <map>
#include <mutex>

#include "base/ids.hpp"

namespace tarn::workspace {

// How many elements a step may patch in each group, by what the worker last heard from its node.
// Any thread may call it.
class PatchRoom {
 public:
  // So many cost a group no more than single writes do.
  static constexpr std::size_t kLeast = 64;
  // Applying so many holds a node's loop up for about 10 ms.
  static constexpr std::size_t kMost = std::size_t{1} << 18;

  void learn(std::map<GroupId, std::uint64_t> elements);
  std::size_t in(GroupId group) const;

 private:
  mutable std::mutex mutex_;
  std::map<GroupId, std::uint64_t> elements_;
};

// Shares that room among the blocks that a workspace's steps write. Any thread may call it.
class PatchBudget {
 public:
  explicit PatchBudget(const PatchRoom& room) : room_(room) {}

  // The step writes one more of the group's blocks.
  void add_block(std::uint32_t step, GroupId group);
  // One block's patch has changed its size.
  void resize(std::uint32_t step, GroupId group, std::size_t before, std::size_t after);
  // How large a patch of this size may grow.
  std::size_t limit(std::uint32_t step, GroupId group, std::size_t size) const;
  void forget(std::uint32_t step);

 private:
  struct Tally {
    std::size_t blocks = 0;
    std::size_t elements = 0;
  };

  const PatchRoom& room_;
  mutable std::mutex mutex_;
  std::map<std::pair<std::uint32_t, GroupId>, Tally> tallies_;
};

}  // namespace tarn::workspace
