// Spreads the demand for hot blocks over the nodes that have time to spare.
//
// It is a pure function of a sample that every worker draws alike, so all reach the same plan, and
// share its copies, without a message.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/ids.hpp"

namespace tarn::placement {

// How many of the sampled iterations need one block.
struct Demand {
  std::uint64_t block = 0;
  NodeId owner{};
  double count = 0;
};

struct Share {
  NodeId node{};
  double count = 0;
};

// For each block that its owner doesn't serve alone: who does, and how much of it.
using Plan = std::map<std::uint64_t, std::vector<Share>>;

// `copy` is what a copy of a block costs each end, in sampled iterations. The nodes that held a
// block in `earlier` are preferred, as they may have it still.
Plan spread(std::span<const Demand> demands, std::span<const NodeId> nodes, double copy,
            const Plan& earlier);

}  // namespace tarn::placement
