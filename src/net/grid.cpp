#include "net/grid.hpp"

#include <cmath>

namespace tarn::net {
namespace {

// With two lanes each, a node has under 100 connections of its own.
constexpr std::size_t kMaxNeighbours = 38;

// The fewest dimensions, and so the shortest routes, that keep the neighbours within bounds.
std::size_t side_for(std::size_t nodes) {
  if (nodes <= kMaxNodesWithoutGrid) return nodes;
  for (std::size_t dimensions = 2;; ++dimensions) {
    std::size_t side = 2;
    while (std::pow(side, dimensions) < static_cast<double>(nodes)) ++side;
    if (dimensions * (side - 1) <= kMaxNeighbours || side == 2) return side;
  }
}

}  // namespace

Grid::Grid(std::size_t nodes) : nodes_(nodes), side_(side_for(nodes)) {}

std::vector<std::size_t> Grid::neighbours(std::size_t from) const {
  std::vector<std::size_t> neighbours;
  for (std::size_t place = 1; place < nodes_; place *= side_) {
    const std::size_t digit = from / place % side_;
    for (std::size_t shift = 1; shift < side_; ++shift) {
      const std::size_t other = from - digit * place + (digit + shift) % side_ * place;
      if (other < nodes_) neighbours.push_back(other);
    }
  }
  return neighbours;
}

// In a grid that is not full, a step that lowers a digit always lands on a node; and if there is no
// such step, then no step goes past `to`.
absl::InlinedVector<std::size_t, 4> Grid::steps(std::size_t from, std::size_t to) const {
  absl::InlinedVector<std::size_t, 4> steps;
  for (std::size_t place = 1; place < nodes_; place *= side_) {
    const std::size_t step = from - from / place % side_ * place + to / place % side_ * place;
    if (step != from && step < nodes_) steps.push_back(step);
  }
  return steps;
}

}  // namespace tarn::net
