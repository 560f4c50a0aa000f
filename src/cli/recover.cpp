// tarn recover

#include <unistd.h>

#include <iostream>
#include <set>

#include "cli/commands.hpp"
#include "cli/loss_plan.hpp"
#include "cli/missing_blocks.hpp"
#include "cli/survey.hpp"

namespace tarn::cli {
namespace {

using namespace std::chrono_literals;

struct RecoverOptions {
  os::Path cluster_file;
  bool confirmed = false;
  bool accept_loss = false;
};

// The nodes whose word would let a group resume. One that lacks no node resumes by itself, unless
// some of its replicas are damaged or empty.
std::vector<NodeId> nodes_to_trust(const Survey& survey, const server::ForceRecovery& request) {
  std::set<NodeId> nodes;
  for (const auto& [group, voters] : request.stranded_groups)
    nodes.insert(voters.begin(), voters.end());
  for (const auto& [group, orphan] : request.orphans) nodes.insert(orphan.holder);
  for (const GroupSurvey& group : survey.groups) {
    const std::vector<NodeId>& voters = group.members.voters;
    if (request.accept_loss && !group.leader && group.all_take_part) {
      nodes.insert(voters.begin(), voters.end());
    } else if (group.can_be_vouched_for()) {
      for (const NodeId node : group.recovering()) nodes.insert(node);
    }
  }
  return {nodes.begin(), nodes.end()};
}

// Nodes that have restarted know no map but the first, until the catalog sends one.
Result<Survey> survey_with_last_map(Connection& connection) {
  auto state = survey(connection);
  if (!state.ok() || state->groups.front().leader) return state;
  std::vector<NodeId> nodes;
  for (const auto& [node, status] : state->nodes) nodes.push_back(node);
  connection.ask_each(nodes, server::ForceRecovery{.only_recall_map = true});
  return survey(connection);
}

Status confirm(const std::vector<NodeId>& nodes) {
  fmt::print(
      "Resuming without the missing replicas loses nothing, unless a disk of {} was rolled\n"
      "back, as by a snapshot. If one was, saved writes may be lost for good.\n",
      name_of(nodes));
  if (::isatty(STDIN_FILENO) != 0) {
    std::cout << "Type yes if none was: " << std::flush;
    if (std::string answer; std::getline(std::cin, answer) && answer == "yes") return {};
  }
  return fault(Code::kDenied, "nothing changed. If no such disk was rolled back, add --yes");
}

std::optional<std::uint64_t> last_term(const Survey& survey, NodeId node, GroupId group) {
  if (!survey.answers(node)) return std::nullopt;
  const auto& held = survey.nodes.at(node)->store.replicas;
  const auto found = std::ranges::find(held, group, &replication::ReplicaStatus::group);
  return found != held.end() ? std::optional(found->last_term) : std::nullopt;
}

// New voters begin an epoch, so a log that has taken them ends in another term.
std::vector<GroupId> revived_groups(const Survey& first, const Survey& now,
                                    const server::ForceRecovery& request) {
  std::vector<GroupId> groups;
  for (const auto& [group, voters] : request.stranded_groups) {
    if (last_term(now, voters.front(), group) != last_term(first, voters.front(), group))
      groups.push_back(group);
  }
  return groups;
}

// The word is repeated, as a node on an empty folder may have had no replica to give it to, and a
// replica takes no new voters while it still expects its leader.
Status force_until_serving(Connection& connection, const Survey& first,
                           const std::vector<NodeId>& nodes, server::ForceRecovery request) {
  const Scheduler& clock = connection.transport().scheduler();
  const Time deadline = clock.now() + (request.orphans.empty() ? 15s : 30s);
  while (true) {
    for (const auto& [node, reply] : connection.ask_each(nodes, request)) {
      if (!reply.ok())
        return fault(reply.code(), "{}: {}", name_of({node}), reply.status().message);
    }
    connection.sleep(200ms);
    const auto state = survey(connection);
    if (!state.ok()) return state.status();
    request.revived_groups = revived_groups(first, *state, request);
    std::string outage = describe_outage(*state);
    if (outage.empty()) return {};
    if (clock.now() > deadline) return {Code::kNoMajority, std::move(outage)};
  }
}

// Gives a survey in which no stalled group has a rival to a history that a rollback had lost.
Result<Survey> overrule_rivals(Connection& connection) {
  const Scheduler& clock = connection.transport().scheduler();
  for (const Time deadline = clock.now() + 15s;; connection.sleep(200ms)) {
    auto state = survey_with_last_map(connection);
    if (!state.ok()) return state;
    const auto plan = plan_overruling(*state);
    if (plan.code() == Code::kBusy && clock.now() < deadline) continue;
    if (!plan.ok()) return plan.status();
    if (plan->empty()) return state;
    if (const auto loss = plan_loss(*state); !loss.ok()) return loss.status();
    for (const auto& [node, groups] : *plan) {
      const server::ForceRecovery request{.accept_loss = true, .overruled = groups};
      if (const auto reply = connection.ask_each({node}, request).at(node); !reply.ok())
        return fault(reply.code(), "{}: {}", name_of({node}), reply.status().message);
      fmt::print("In {} groups, {} gives up what was written in the later history.\n",
                 groups.size(), name_of({node}));
    }
  }
}

Status recover(const RecoverOptions& options) {
  const auto connection = Connection::open(options.cluster_file);
  if (!connection.ok()) return connection.status();
  const auto state =
      options.accept_loss ? overrule_rivals(**connection) : survey_with_last_map(**connection);
  if (!state.ok()) return state.status();
  const std::string outage = describe_outage(*state);
  if (outage.empty()) {
    fmt::print("Every group serves: there is nothing to recover from the logs.\n");
    return {};
  }
  const auto plan = options.accept_loss ? plan_loss(*state) : server::ForceRecovery{};
  if (!plan.ok()) return plan.status();
  const server::ForceRecovery& request = *plan;
  const std::vector<NodeId> nodes = nodes_to_trust(*state, request);
  if (nodes.empty()) {
    return fault(Code::kNoMajority, "nothing can be recovered on two replicas: {}", outage);
  }
  if (Status agreed = options.confirmed ? Status{} : confirm(nodes); !agreed.ok()) return agreed;

  Status serving = force_until_serving(**connection, *state, nodes, request);
  for (const auto& [group, voters] : request.lost_groups) {
    fmt::print(
        "No replica of {} was left, so it begins again with nothing in it: {}.\n",
        tarn::name_of(group),
        group == kCatalogGroup ? "every array is gone" : "its blocks of every array are zeros");
  }
  for (const auto& [group, voters] : request.stranded_groups) {
    fmt::print("{} resumes from a replica that was being moved, on {}. It may lack later writes.\n",
               tarn::name_of(group), name_of({voters.front()}));
  }
  for (const auto& [group, orphan] : request.orphans) {
    fmt::print("{} resumes from the blocks that {} had before a split. It may lack later writes.\n",
               tarn::name_of(group), name_of({orphan.holder}));
  }
  if (serving.ok()) fmt::print("Every group serves again.\n");
  if (options.accept_loss && !state->groups.front().leader) {
    fmt::print(
        "The catalog may have forgotten its last changes. If it lost most of its disks, every "
        "share and every user's key has ended. Issue new keys with `tarn user key`, and check the "
        "nodes in `tarn status`.\n");
  }
  return serving;
}

}  // namespace

Action define_recover(CLI::App& command) {
  const auto options = std::make_shared<RecoverOptions>();
  add_cluster_options(command, options->cluster_file);
  // It resumes groups that wait for a node which will never return. It is off because a disk that
  // was rolled back would then pass for whole. Give it once you know that none was. There is no
  // figure to measure. See journal/replication.md.
  auto* yes =
      command.add_flag("--yes", options->confirmed,
                       "Your word that no running node's disk was rolled back, as by a snapshot");
  // It resumes groups that have lost most of their disks. It is off because saved writes may be
  // lost for good. Give it only when those disks can't be brought back. There is no figure to
  // measure. See journal/bugs/accept-loss-leaves-nothing.md.
  command
      .add_flag(
          "--accept-loss", options->accept_loss,
          "If two replicas are damaged or empty, resume on the third, which may lack saved writes")
      ->needs(yes);
  return [options] {
    const Status status = recover(*options);
    return status.ok() && options->accept_loss ? take_stock_of_loss(options->cluster_file) : status;
  };
}

}  // namespace tarn::cli
