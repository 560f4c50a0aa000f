// Finds the nodes that are back after most of a cluster has been down.
#pragma once

#include <functional>
#include <vector>

#include "base/ids.hpp"

namespace tarn::loops {

// Pings the nodes, and gives those that don't answer.
using SilentAmong = std::function<std::vector<NodeId>(const std::vector<NodeId>&)>;

// When over a third of the members are suspects, the likely cause is an outage, and passing over
// them all would put a whole step on the few that were first to return. So this asks them, and
// again after a pause for as long as more keep coming back. Fewer suspects are not asked.
std::vector<NodeId> back_after_outage(std::vector<NodeId> suspects, std::size_t members,
                                      const SilentAmong& silent_among);

}  // namespace tarn::loops
