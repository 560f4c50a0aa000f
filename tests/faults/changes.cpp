// Changes of the cluster's members, and of where its replicas are.
#include <fmt/format.h>

#include "faults/nemesis.hpp"

namespace tarn::faults {
namespace {

using namespace std::chrono_literals;

constexpr int kMostRestarts = 6;

bool holds_replicas(const nlohmann::json& status, int node) {
  return std::ranges::any_of(status.at("groups"), [&](const nlohmann::json& group) {
    return std::ranges::any_of(group.at("replicas"), [&](const nlohmann::json& replica) {
      return replica.at("node") == node;
    });
  });
}

}  // namespace

void Nemesis::run_change() {
  run_and_recover(
      draw(change_deck_, {&Nemesis::add_node, &Nemesis::drain_node, &Nemesis::replace_node,
                          &Nemesis::await_repair, &Nemesis::restart_in_turn}));
}

// While replicas move, any one node may still fail: also the one that comes or goes.
void Nemesis::disturb_move() {
  rig_.await_status("begin to move replicas", [until = now() + 8'000'000'000](const auto& status) {
    return status.at("groups_moving") != 0 || now() > until;
  });
  constexpr std::array kFaults{&Nemesis::kill_node, &Nemesis::kill_node_in_commit,
                               &Nemesis::pause_node, &Nemesis::cut_node};
  (this->*kFaults.at(below(kFaults.size())))();
}

void Nemesis::add_node() {
  const int node = rig_.add_node();
  count("add a node", std::to_string(node));
  disturb_move();
  rig_.await_status(fmt::format("move replicas to node {}", node),
                    [&](const nlohmann::json& status) { return holds_replicas(status, node); });
}

void Nemesis::grow_by(int nodes) {
  const int retired = rig_.status().at("groups_retired");
  count("add nodes", std::to_string(nodes));
  for (; nodes > 0; --nodes) rig_.add_node();
  rig_.await_status("split its groups", [&](const nlohmann::json& status) {
    return status.at("groups_retired") > retired;
  });
  kill_node();
  status_ = rig_.await_health();
  disturb_move();
  status_ = rig_.await_status("give every node groups to lead", [](const nlohmann::json& status) {
    std::set<int> leaders;
    for (const nlohmann::json& group : status.at("groups")) {
      if (group.at("id").is_number() && group.at("id") >= status.at("groups_retired") &&
          !group.at("leader").is_null())
        leaders.insert(group.at("leader").get<int>());
    }
    return leaders.size() == status.at("nodes").size();
  });
}

void Nemesis::drain_node() {
  if (rig_.size() == 3) add_node();
  status_ = rig_.await_health();
  const int node = draw_node();
  count("drain a node", std::to_string(node));
  rig_.drain_node(node, [this] { disturb_move(); });
  rig_.await_departure(node);
}

void Nemesis::replace_node() {
  const int node = draw_node();
  count("replace a dead node", std::to_string(node));
  rig_.kill_node(node);
  rig_.add_node(node);
  run_lesser_faults(1s, 3s);
  rig_.await_departure(node);
}

// It comes back with the replicas that have been taken from it, and is then given some again.
void Nemesis::await_repair() {
  if (rig_.size() == 3) add_node();
  status_ = rig_.await_health();
  const int node = draw_node();
  count("keep a node away until its replicas are rebuilt", std::to_string(node));
  rig_.kill_node(node);
  run_lesser_faults(Rig::kRepairAfter, Rig::kRepairAfter + 1s);
  rig_.await_status(fmt::format("rebuild the replicas of node {}", node),
                    [&](const nlohmann::json& status) { return !holds_replicas(status, node); });
  rig_.start_node(node);
  rig_.await_status(fmt::format("give node {} replicas again", node),
                    [&](const nlohmann::json& status) { return holds_replicas(status, node); });
}

void Nemesis::restart_in_turn() {
  std::vector<int> nodes = rig_.members();
  std::rotate(nodes.begin(), std::ranges::find(nodes, draw_node()), nodes.end());
  nodes.resize(std::min(rig_.size(), kMostRestarts));
  count("restart nodes in turn", fmt::format("{} from {}", nodes.size(), nodes.front()));
  for (const int node : nodes) {
    rig_.stop_node(node);
    rig_.start_node(node);
    rig_.await_health();
  }
}

}  // namespace tarn::faults
