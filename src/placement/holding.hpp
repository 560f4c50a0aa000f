// Ranks the nodes as holders of one block's copies. Every worker ranks them alike, so few copies
// are made; and a node asks only one that ranks before it, so requests for a copy never form a
// cycle.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"

namespace tarn::placement {

inline std::uint64_t mix(std::uint64_t value) {
  value = (value ^ (value >> 31)) * 0x9e3779b97f4a7c15;
  return (value ^ (value >> 29)) * 0xbf58476d1ce4e5b9;
}

inline std::uint32_t below(std::uint64_t limit, std::uint32_t bits) { return (bits * limit) >> 32; }

class Holding {
 public:
  static constexpr std::uint32_t kRanks = 64;  // Other nodes all come after these.
  static constexpr std::uint32_t kBranches = 4;

  Holding(std::span<const NodeId> nodes, std::uint64_t block_key)
      : nodes_(nodes), key_(block_key) {}

  NodeId holder(std::uint32_t rank) const {
    return nodes_[below(nodes_.size(), mix(key_ * kRanks + rank + 1) >> 32)];
  }
  std::uint32_t rank_of(NodeId node) const {
    std::uint32_t rank = 0;
    while (rank < kRanks && holder(rank) != node) ++rank;
    return rank;
  }

  // A node's parent in a tree of these holders, unless it is to ask the owner.
  std::optional<NodeId> source_among(std::span<const NodeId> holders, NodeId node) const {
    const std::pair own(rank_of(node), node);
    std::vector<std::pair<std::uint32_t, NodeId>> before;
    for (const NodeId other : holders)
      if (const std::pair ranked(rank_of(other), other); ranked < own) before.push_back(ranked);
    if (before.empty()) return std::nullopt;
    std::ranges::sort(before);
    return before[(before.size() - 1) / kBranches].second;
  }

 private:
  std::span<const NodeId> nodes_;
  std::uint64_t key_;
};

}  // namespace tarn::placement
