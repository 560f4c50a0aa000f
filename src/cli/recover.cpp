// tarn recover

#include <unistd.h>

#include <iostream>
#include <set>

#include "cli/commands.hpp"
#include "cli/missing_blocks.hpp"
#include "cli/survey.hpp"
#include "store/catalog/placement.hpp"

namespace tarn::cli {
namespace {

using namespace std::chrono_literals;

struct RecoverOptions {
  os::Path cluster_file;
  bool confirmed = false;
  bool accept_loss = false;
};

// The nodes whose word would let a group resume. One that lacks no node resumes by itself, unless
// most of its replicas are damaged or empty.
std::vector<NodeId> nodes_to_trust(const Survey& survey, bool accept_loss) {
  std::set<NodeId> nodes;
  for (const GroupSurvey& group : survey.groups) {
    const std::vector<NodeId>& voters = group.members.voters;
    if (accept_loss && !group.leader && group.all_take_part) {
      nodes.insert(voters.begin(), voters.end());
    } else if (group.can_be_vouched_for()) {
      for (const NodeId node : group.recovering()) nodes.insert(node);
    }
  }
  return {nodes.begin(), nodes.end()};
}

// Those of which no log is left, not even on a node that is silent.
std::map<GroupId, std::vector<NodeId>> lost_groups(const Survey& survey) {
  const auto takes_part = [&](NodeId node) { return survey.takes_part(node); };
  const bool map_is_current = survey.groups.front().leader.has_value();
  if (!map_is_current && !std::ranges::all_of(survey.map.members, takes_part, &catalog::Member::id))
    return {};
  std::map<GroupId, std::vector<NodeId>> groups;
  for (const GroupSurvey& group : survey.groups) {
    if (!group.has_log &&
        std::ranges::all_of(catalog::holders_of(survey.map, group.id), takes_part))
      groups[group.id] = group.members.voters;
  }
  return groups;
}

Status confirm(const std::vector<NodeId>& nodes) {
  fmt::print(
      "Resuming without the missing nodes loses nothing, unless a disk of {} was emptied or\n"
      "restored from a backup or a snapshot. If one was, saved writes may be lost for good.\n",
      name_of(nodes));
  if (::isatty(STDIN_FILENO) != 0) {
    std::cout << "Type yes if none was: " << std::flush;
    if (std::string answer; std::getline(std::cin, answer) && answer == "yes") return {};
  }
  return fault(Code::kDenied, "nothing changed. If no such disk was restored, add --yes");
}

// The word is repeated, as a node on an empty folder may have had no replica to give it to.
Status force_until_serving(Connection& connection, const std::vector<NodeId>& nodes,
                           const server::ForceRecovery& request) {
  const Scheduler& clock = connection.transport().scheduler();
  const Time deadline = clock.now() + 15s;
  while (true) {
    for (const auto& [node, reply] : connection.ask_each(nodes, request)) {
      if (!reply.ok())
        return fault(reply.code(), "{}: {}", name_of({node}), reply.status().message);
    }
    connection.sleep(200ms);
    const auto state = survey(connection);
    if (!state.ok()) return state.status();
    std::string outage = describe_outage(*state);
    if (outage.empty()) return {};
    if (clock.now() > deadline) return {Code::kNoMajority, std::move(outage)};
  }
}

Status recover(const RecoverOptions& options) {
  const auto connection = Connection::open(options.cluster_file);
  if (!connection.ok()) return connection.status();
  const auto state = survey(**connection);
  if (!state.ok()) return state.status();
  const std::string outage = describe_outage(*state);
  if (outage.empty()) {
    fmt::print("Every group serves: there is nothing to recover from the logs.\n");
    return {};
  }
  const std::vector<NodeId> nodes = nodes_to_trust(*state, options.accept_loss);
  if (nodes.empty()) {
    return fault(Code::kNoMajority, "nothing can be recovered on two replicas: {}", outage);
  }
  if (Status agreed = options.confirmed ? Status{} : confirm(nodes); !agreed.ok()) return agreed;

  server::ForceRecovery request{options.accept_loss};
  if (options.accept_loss) request.lost_groups = lost_groups(*state);
  Status serving = force_until_serving(**connection, nodes, request);
  for (const auto& [group, voters] : request.lost_groups) {
    fmt::print(
        "No replica of {} was left, so it begins again with nothing in it: {}.\n",
        tarn::name_of(group),
        group == kCatalogGroup ? "every array is gone" : "its blocks of every array are zeros");
  }
  if (serving.ok()) fmt::print("Every group serves again.\n");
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
                       "Your word that no running node's disk was emptied or restored from a copy");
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
    return status.ok() && options->accept_loss ? salvage_blocks(options->cluster_file) : status;
  };
}

}  // namespace tarn::cli
