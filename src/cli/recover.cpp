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
std::vector<NodeId> nodes_to_trust(const Survey& survey, const server::ForceRecovery& request) {
  std::set<NodeId> nodes;
  for (const auto& [group, voters] : request.stranded_groups)
    nodes.insert(voters.begin(), voters.end());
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

// A replica that was on its way out may have the best log that is left, with voters that have since
// left the cluster or dropped the group. One that was on its way in can't be elected.
bool is_stranded(const Survey& survey, const GroupSurvey& group, NodeId best_log) {
  const std::vector<NodeId> holders = catalog::holders_of(survey.map, group.id);
  const auto has_left = [&](NodeId node) {
    return node < survey.map.members.back().id && catalog::find_member(survey.map, node) == nullptr;
  };
  bool lacks_voter = !group.replicas.contains(best_log);
  for (const NodeId node : group.silent()) {
    if (!has_left(node) && !survey.takes_part(node)) return false;
    lacks_voter = lacks_voter || std::ranges::count(holders, node) == 0;
  }
  return lacks_voter;
}

// Whether no silent node can have moved on from the map. Every node remembers the last that it had.
bool is_map_current(const Survey& survey) {
  const std::vector<catalog::Member>& members = survey.map.members;
  const auto takes_part = [&](const catalog::Member& node) { return survey.takes_part(node.id); };
  const auto remembers = [&](const catalog::Member& node) {
    return takes_part(node) &&
           std::ranges::any_of(survey.nodes.at(node.id)->store.replicas,
                               [](const auto& log) { return log.last_index > 0; });
  };
  return survey.groups.front().leader || std::ranges::all_of(members, takes_part) ||
         2 * std::ranges::count_if(members, remembers) > std::ssize(members);
}

// The best log that answers may be one that its group left behind, on a node that was away.
Status check_no_better_log(const Survey& survey) {
  std::vector<NodeId> suspects;
  const bool trusts_map = is_map_current(survey);
  for (const GroupSurvey& group : survey.groups) {
    if (group.leader || !group.all_take_part) continue;
    std::ranges::copy(catalog::holders_of(survey.map, group.id), std::back_inserter(suspects));
    if (trusts_map) continue;
    std::ranges::transform(survey.map.members, std::back_inserter(suspects), &catalog::Member::id);
  }
  std::erase_if(suspects, [&](NodeId node) { return survey.takes_part(node); });
  if (suspects.empty()) return {};
  return fault(Code::kNoMajority,
               "nothing changed, as {} may hold saved writes that no running node has. Start "
               "every node first, on an empty folder if its disk is lost",
               name_of(suspects));
}

// Adds the groups that can't resume by themselves, and of which no silent node can have a log.
void add_lost_groups(const Survey& survey, server::ForceRecovery& request) {
  const auto takes_part = [&](NodeId node) { return survey.takes_part(node); };
  if (!is_map_current(survey)) return;
  for (const GroupSurvey& group : survey.groups) {
    if (group.leader || !std::ranges::all_of(catalog::holders_of(survey.map, group.id), takes_part))
      continue;
    if (!group.best_log) {
      request.lost_groups[group.id] = group.members.voters;
    } else if (is_stranded(survey, group, *group.best_log)) {
      std::vector<NodeId>& voters = request.stranded_groups[group.id] = {*group.best_log};
      std::ranges::remove_copy(catalog::replicas_of(survey.map, group.id),
                               std::back_inserter(voters), *group.best_log);
    }
  }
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
      "Resuming without the missing nodes loses nothing, unless a disk of {} was emptied or\n"
      "restored from a backup or a snapshot. If one was, saved writes may be lost for good.\n",
      name_of(nodes));
  if (::isatty(STDIN_FILENO) != 0) {
    std::cout << "Type yes if none was: " << std::flush;
    if (std::string answer; std::getline(std::cin, answer) && answer == "yes") return {};
  }
  return fault(Code::kDenied, "nothing changed. If no such disk was restored, add --yes");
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
  const Time deadline = clock.now() + 15s;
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

Status recover(const RecoverOptions& options) {
  const auto connection = Connection::open(options.cluster_file);
  if (!connection.ok()) return connection.status();
  const auto state =
      options.accept_loss ? survey_with_last_map(**connection) : survey(**connection);
  if (!state.ok()) return state.status();
  const std::string outage = describe_outage(*state);
  if (outage.empty()) {
    fmt::print("Every group serves: there is nothing to recover from the logs.\n");
    return {};
  }
  server::ForceRecovery request{options.accept_loss};
  if (options.accept_loss) {
    if (Status safe = check_no_better_log(*state); !safe.ok()) return safe;
    add_lost_groups(*state, request);
    if (!state->groups.front().leader) request.newest_map = state->known_map;
  }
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
    return status.ok() && options->accept_loss ? take_stock_of_loss(options->cluster_file) : status;
  };
}

}  // namespace tarn::cli
