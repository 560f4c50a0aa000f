// How a node divides its memory among its workers.
#pragma once

#include <cstdint>
#include <vector>

namespace tarn::node {

struct MemoryUse {
  std::uint64_t resident = 0;
  std::uint64_t allowance = 0;  // 0 for a worker that has none yet.
  // While it is above its allowance: the least that it has had, and for how many looks since.
  std::uint64_t least_above = 0;
  int looks_without_giving = 0;
  double weight = 1;  // Shares of memory that is short are in proportion to it.

  // A few times a second.
  void look(std::uint64_t resident_now);
  // Whether it has stopped giving back what it has too much of, as a body's own heap would.
  bool hoards() const;
  // A worker that is short stays well below its allowance, so this is twice what it has, and more.
  std::uint64_t wanted() const;
};

// What the node itself leaves of `total`, which is taken to be at least half.
std::uint64_t memory_for_workers(std::uint64_t total, std::uint64_t node_bytes);

// Whether programs should take turns at so much memory for workers. One that waits still has the
// least share, so where there is little, the two that run would gain too little for the wait.
bool is_worth_turns(std::uint64_t room);

// One for each worker. They add up to memory_for_workers(). Workers that have room to spare give
// some up, and the others share by weight.
std::vector<std::uint64_t> memory_shares(std::uint64_t total, std::uint64_t node_bytes,
                                         const std::vector<MemoryUse>& workers);

// The shares, less what other workers have yet to give back. No hoarder is waited for.
std::vector<std::uint64_t> memory_allowances(std::uint64_t total, std::uint64_t node_bytes,
                                             const std::vector<MemoryUse>& workers);

inline bool is_worth_telling(std::uint64_t allowance, std::uint64_t share) {
  return share < allowance - allowance / 64 || share > allowance + allowance / 16;
}

}  // namespace tarn::node
