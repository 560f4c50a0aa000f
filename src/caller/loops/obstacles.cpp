#include "caller/loops/obstacles.hpp"

#include <fmt/format.h>

#include "worker/reach.hpp"

namespace tarn::loops {
namespace {

// The store waits for a majority, and then names the nodes that are missing.
Status check_served(Program& program, const store::Snapshot& snapshot) {
  const Result<Nothing> served = program.connection->ask([&](store::Client& store, auto done) {
    snapshot.index.empty() ? store.refresh_map(std::move(done))
                           : store.validate({.since = snapshot.index}, std::move(done));
  });
  return served.code() == Code::kNoMajority ? served.status() : Status{};
}

Status check_side_of(Program& program, const store::Snapshot& snapshot, NodeId suspect) {
  Connection& connection = *program.connection;
  const auto map = connection.map();
  worker::WhoAnswers question;
  for (const catalog::Member& member : map->members) question.nodes.push_back(member.id);
  const net::Address asked{suspect, program.workers.id()};
  const auto side = connection.ask<std::vector<NodeId>>([&](store::Client&, auto done) {
    net::call(connection.transport(), asked, question, {}, std::move(done));
  });
  return side.ok() ? check_not_split(*map, snapshot.index, {side->begin(), side->end()}) : Status{};
}

}  // namespace

Status check_not_split(const catalog::ClusterMap& map, const std::map<GroupId, LogIndex>& groups,
                       const std::set<NodeId>& side) {
  std::size_t held = 0;
  std::set<std::uint32_t> beyond;
  for (const auto& [group, index] : groups) {
    std::vector<NodeId> others = map.groups.at(number(group));
    const std::size_t here = std::erase_if(others, [&](NodeId id) { return side.contains(id); });
    if (here > others.size()) {
      ++held;
    } else {
      for (const NodeId node : others) beyond.insert(number(node));
    }
  }
  if (held == 0 || held == groups.size()) return {};
  return fault(Code::kNoMajority,
               "the network is cut in two: node {} can't reach node {}, and each side has blocks "
               "that the loop may need. Nothing was written. Run it again once they are joined",
               number(*side.begin()), fmt::join(beyond, " or node "));
}

Status find_obstacle(Program& program, const store::Snapshot& snapshot,
                     std::optional<NodeId> suspect) {
  Status served = check_served(program, snapshot);
  if (served.ok() && program.workers.awaits_catalog()) served = check_served(program, {});
  return served.ok() && suspect ? check_side_of(program, snapshot, *suspect) : served;
}

}  // namespace tarn::loops
