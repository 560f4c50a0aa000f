// Shifts work from the nodes that would finish last, for as long as that makes the loop end sooner.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

namespace tarn::placement {

// A node finishes when both its processors and its link have.
struct Capacity {
  double busy_ns = 0;
  double link_ns = 0;
  double unit_ns = 0;  // For a unit of work of weight 1.
  double ns_per_byte = 0;
  double cpu_ns_per_byte = 0;
  bool may_take = true;  // Not if it has work of unknown length.
};

// Units of work that wait at one node, and are counted in its Capacity. Nodes are positions.
struct Work {
  std::size_t node = 0;
  double units = 0;
  double weight = 1;
  double unit_bytes = 0;  // What a unit puts on the link of the node that runs it.
  // Elsewhere it needs a copy of the owner's block or, if `part_bytes` is set, that much each time.
  std::size_t owner = 0;
  double block_bytes = 0;
  std::optional<double> part_bytes;
  std::vector<std::size_t> holders;  // Those that have a copy already.
  double blocks =
      1;  // The units are spread evenly over so many, and some need fewer copies than all.
};

struct Shift {
  std::size_t work = 0;
  std::size_t to = 0;
  double units = 0;
  bool fetches = false;
};

struct Balance {
  std::vector<Shift> shifts;  // None, unless they gain at least `least_gain_ns`.
  double before_ns = 0;
  double after_ns = 0;
};

Balance balance(std::span<const Capacity> nodes, std::span<const Work> work, double least_gain_ns);

}  // namespace tarn::placement
