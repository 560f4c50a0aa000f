#include "cli/troubles.hpp"

#include <fmt/format.h>

#include "cli/survey.hpp"
#include "store/catalog/placement.hpp"

namespace tarn::cli {

namespace {

std::string describe(const catalog::Member& member, const placement::Slowness& slowness) {
  if (slowness.is_stopping)
    return fmt::format("Node {} on {} is stopping.", number(member.id), member.machine);
  const bool plural = slowness.resource == placement::Resource::kProcessors;
  return fmt::format(
      "Node {} on {} is slow: its {} {} at {:.2g}% of the usual speed. {}", number(member.id),
      member.machine, name_of(slowness.resource), plural ? "are" : "is", 100 * slowness.speed,
      slowness.is_set_aside() ? "It is set aside, and will be replaced if it stays so."
                              : "It is given less work.");
}

}  // namespace

placement::Health health_in(const std::map<NodeId, Result<node::NodeStatus>>& nodes) {
  placement::Health newest;
  for (const auto& [id, status] : nodes)
    if (status.ok() && status->health.version > newest.version) newest = status->health;
  return newest;
}

std::vector<std::string> describe_troubles(const std::map<NodeId, Result<node::NodeStatus>>& nodes,
                                           const catalog::ClusterMap& map) {
  // Nobody can reach a node that is down or cut off, and that is said once.
  const auto is_well = [&](NodeId id) {
    const auto found = nodes.find(id);
    return found != nodes.end() && found->second.ok() && !found->second->cut_off;
  };
  std::vector<std::string> lines;
  for (const auto& [id, slowness] : health_in(nodes).slow) {
    const catalog::Member* member = catalog::find_member(map, id);
    if (slowness.lacks_descriptors) {
      lines.push_back(
          fmt::format("Node {} has run out of file descriptors, and is set aside.", number(id)));
    } else if (member != nullptr && is_well(id)) {
      lines.push_back(describe(*member, slowness));
    }
  }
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
    if (!status->worker_trouble.empty()) {
      lines.push_back(
          fmt::format("Node {} could not start its latest worker, and was passed over: {}",
                      number(id), status->worker_trouble));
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
