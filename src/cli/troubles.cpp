#include "cli/troubles.hpp"

#include <fmt/format.h>

#include "cli/survey.hpp"

namespace tarn::cli {

std::vector<std::string> describe_troubles(
    const std::map<NodeId, Result<node::NodeStatus>>& nodes) {
  // Nobody can reach a node that is down or cut off, and that is said once.
  const auto is_well = [&](NodeId id) {
    const auto found = nodes.find(id);
    return found != nodes.end() && found->second.ok() && !found->second->cut_off;
  };
  std::vector<std::string> lines;
  for (const auto& [id, status] : nodes) {
    if (!status.ok()) continue;
    std::vector<NodeId> lost;
    for (const auto& [peer, detour] : status->unreachable) {
      if (detour) {
        lines.push_back(
            fmt::format("The link from node {} to node {} is cut. Traffic goes through node {}.",
                        number(id), number(peer), number(*detour)));
      } else if (status->cut_off || is_well(peer)) {
        lost.push_back(peer);
      }
    }
    if (!lost.empty()) {
      lines.push_back(
          fmt::format("Node {} can't reach {}.{}", number(id), name_of(lost),
                      status->cut_off ? " It is cut off, and programs run without it." : ""));
    }
    for (const node::WorkerStatus& worker : status->workers) {
      if (!worker.stalled) continue;
      lines.push_back(fmt::format(
          "The worker of {} on node {} (process {}) has stalled. The program runs without it.",
          worker.label, number(id), worker.pid));
    }
  }
  return lines;
}

}  // namespace tarn::cli
