// How a node divides its memory among its workers.
#pragma once

#include <cstdint>
#include <vector>

namespace tarn::node {

struct MemoryUse {
  std::uint64_t resident = 0;
  std::uint64_t allowance = 0;  // 0 for a worker that has none yet.
};

// One for each worker. They add up to what the node itself leaves of `total`, which is taken to be
// at least half. Workers that have room to spare give some up, and the others get equal shares.
std::vector<std::uint64_t> memory_shares(std::uint64_t total, std::uint64_t node_bytes,
                                         const std::vector<MemoryUse>& workers);

inline bool is_worth_telling(std::uint64_t allowance, std::uint64_t share) {
  return share < allowance - allowance / 64 || share > allowance + allowance / 16;
}

}  // namespace tarn::node
