// Routes in a large cluster, where a node can't keep a connection to every other.
//
// A node's rank is written in digits, and it connects to the nodes that differ from it in one.
// Each step of a route corrects one digit.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <vector>

#include "net/frame.hpp"

namespace tarn::net {

inline constexpr std::size_t kMaxNodesWithoutGrid = 64;

// From a program that has found `node` silent to any other, which tells that one's neighbours.
// Those that get no prompt answer either go round it at once. It is best sent to a node with a
// distant ID, whose routes to them don't lead through `node`.
struct DoubtRelay {
  static constexpr Method kMethod = kDoubtRelay;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = Nothing;
  NodeId node{};
  TARN_FIELDS(node)
};

class Grid {
 public:
  explicit Grid(std::size_t nodes);

  bool has_relays() const { return side_ < nodes_; }

  std::vector<std::size_t> neighbours(std::size_t from) const;

  // The neighbours of `from` that are one step nearer to `to`, best first. There is at least one
  // unless the two are the same.
  absl::InlinedVector<std::size_t, 4> steps(std::size_t from, std::size_t to) const;

 private:
  std::size_t nodes_;
  std::size_t side_;  // The base of the digits.
};

}  // namespace tarn::net
