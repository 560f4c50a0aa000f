// A node's rank is its position in a list of nodes in order of ID.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "net/config/cluster.hpp"

namespace tarn::config {

// A rank is below its ID by at most the number of IDs that are missing, so few are searched.
inline std::optional<std::size_t> rank_in(std::span<const Node> nodes, NodeId node) {
  if (nodes.empty() || node > nodes.back().id) return std::nullopt;
  const std::size_t after = number(nodes.back().id) - number(node);
  const std::size_t least = nodes.size() - 1 - std::min(after, nodes.size() - 1);
  const std::size_t most = std::clamp<std::size_t>(number(node), least, nodes.size() - 1);
  const auto near = nodes.subspan(least, most - least + 1);
  const auto found = std::ranges::lower_bound(near, node, {}, &Node::id);
  if (found == near.end() || found->id != node) return std::nullopt;
  return least + (found - near.begin());
}

}  // namespace tarn::config
