#include "cli/survey.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/range_set.hpp"
#include "node/members.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/topology.hpp"
#include "store/replication/membership.hpp"

namespace tarn::cli {
namespace {

using replication::Role;
using Statuses = std::map<NodeId, Result<node::NodeStatus>>;

Status explain_silence(const Connection& connection, const Statuses& nodes) {
  // A node that answered with a fault tells more than one that didn't answer.
  for (const auto& [id, status] : nodes) {
    if (status.code() == Code::kUnreachable) continue;
    return fault(status.code(), "{}: {}", name_of({id}), status.status().message);
  }
  const os::Path& file = connection.cluster_file();
  return fault(Code::kUnreachable,
               "the cluster is down: none of the {} nodes in {} answers ({}). If it is a local "
               "cluster, start it with `tarn up --dir {}`",
               nodes.size(), file.string(), nodes.begin()->second.status().message,
               std::filesystem::absolute(file).parent_path().string());
}

using NodesByVersion = std::multimap<std::uint64_t, NodeId, std::greater<>>;

// A node that a restore has left out may have a map of a higher version than the catalog's own.
void leave_out_forgotten(Connection& connection, const Statuses& nodes,
                         NodesByVersion& newest_first) {
  const auto leads = [](const replication::ReplicaStatus& replica) {
    return replica.group == kCatalogGroup && replica.role == Role::kLeader;
  };
  // Such nodes may have a leader of their own, but their IDs are the highest.
  const auto leader = std::ranges::find_if(nodes, [&](const auto& entry) {
    const Result<node::NodeStatus>& status = entry.second;
    return status.ok() && !status->store.incomplete.contains(kCatalogGroup) &&
           std::ranges::any_of(status->store.replicas, leads);
  });
  if (leader == nodes.end() || leader->second->store.map_version == newest_first.begin()->first)
    return;
  const auto map = connection.ask_each({leader->first}, node::GetKnownMap{}).at(leader->first);
  if (!map.ok()) return;
  std::erase_if(newest_first, [&](const auto& entry) {
    return catalog::find_member(*map, entry.second) == nullptr;
  });
}

Result<catalog::ClusterMap> newest_map(Connection& connection, const Statuses& nodes) {
  NodesByVersion newest_first;
  for (const auto& [id, status] : nodes) {
    if (status.ok())
      newest_first.emplace(status->store.is_forgotten ? 0 : status->store.map_version, id);
  }
  if (newest_first.empty()) return explain_silence(connection, nodes);
  leave_out_forgotten(connection, nodes, newest_first);
  for (const auto& [version, id] : newest_first) {
    auto map = std::move(connection.ask_each({id}, node::GetKnownMap{}).at(id));
    if (map.ok()) return map;
  }
  return fault(Code::kUnreachable, "the cluster went down while it was being asked");
}

// A node that was drained while it was down keeps replicas that their groups have left behind.
bool is_still_a_voter(const Survey& survey, NodeId node) {
  return survey.answers(node) &&
         std::ranges::any_of(survey.nodes.at(node)->store.replicas, [&](const auto& replica) {
           return catalog::has_group(survey.map, replica.group) &&
                  replication::contains(survey_group(survey, replica.group).members.voters, node);
         });
}

// The map may be an emptied node's first one, or that of a catalog that has gone back.
void keep_later_nodes(const Connection& connection, Survey& survey) {
  const auto catalogs = reports_on(survey, kCatalogGroup);
  const bool is_confirmed = std::ranges::any_of(
      catalogs, [](const auto& report) { return report.second.role == Role::kLeader; });
  std::vector<catalog::Member>& members = survey.map.members;
  const std::vector<config::Node>& listed = connection.cluster().nodes;
  const NodeId last = members.back().id;
  if (!is_confirmed && listed.back().id > last) {
    std::erase_if(members,
                  [&](const catalog::Member& member) { return !survey.nodes.contains(member.id); });
  }
  for (const config::Node& node : listed) {
    if (node.id > last && (!is_confirmed || is_still_a_voter(survey, node.id)))
      members.push_back({node.id, node.host, node.port, node.machine, node.rack});
  }
}

// The file's list of nodes may be out of date.
void follow_members(Connection& connection, Survey& survey) {
  for (const auto& [id, status] : survey.nodes) {
    if (status.ok() && status->store.map_version > survey.map.version &&
        !status->store.replicas.empty() && catalog::find_member(survey.map, id) == nullptr)
      survey.rivals.push_back(id);
    if (status.ok() && status->store.is_forgotten) survey.forgotten.push_back(id);
  }
  keep_later_nodes(connection, survey);
  connection.set_nodes(node::nodes_of(survey.map));
  for (std::size_t k = 0; k < survey.map.members.size(); ++k) {
    survey.map.members[k].host = connection.cluster().nodes[k].host;
    survey.map.members[k].port = connection.cluster().nodes[k].port;
  }
  std::erase_if(survey.nodes, [&](const auto& entry) {
    const auto& [id, status] = entry;
    if (catalog::find_member(survey.map, id) != nullptr) return false;
    if (status.ok() || status.code() == Code::kBusy) survey.outsiders.insert(id);
    return true;
  });
  std::vector<NodeId> unasked = connection.node_ids();
  std::erase_if(unasked, [&](NodeId id) { return survey.nodes.contains(id); });
  survey.nodes.merge(connection.ask_each(unasked, node::GetStatus{}));
}

// What the nodes that answer, and yet lack replicas, have to do with an outage.
std::string explain_empty(const Survey& survey, std::vector<NodeId> nodes) {
  std::erase_if(nodes, [&](NodeId node) { return !survey.answers(node); });
  if (nodes.empty()) return {};
  for (const NodeId node : nodes) {
    const Status& refusal = survey.nodes.at(node)->store.refusal;
    if (!refusal.ok()) return fmt::format(". On {}, {}", name_of({node}), refusal.message);
  }
  return fmt::format(
      ". The folders of {} hold no replica yet. A new cluster starts once all its nodes are up. In "
      "an old "
      "one they are the wrong folders, or damaged or empty: see `tarn recover --help`",
      name_of(nodes));
}

void gather_programs(Survey& survey) {
  for (const auto& [id, status] : survey.nodes) {
    if (!status.ok()) continue;
    for (const node::WorkerStatus& worker : status->workers) {
      ProgramSurvey& program = survey.programs[worker.program];
      program.label = worker.label;
      program.user = worker.user;
      if (program.activity.empty()) program.activity = worker.activity.text;
      if (program.nodes.empty() || program.nodes.back() != id) program.nodes.push_back(id);
      program.memory_bytes += worker.memory_bytes;
    }
  }
}

}  // namespace

std::map<NodeId, replication::ReplicaStatus> reports_on(const Survey& survey, GroupId id) {
  std::map<NodeId, replication::ReplicaStatus> reports;
  for (const auto& [node, status] : survey.nodes) {
    if (!status.ok()) continue;
    const auto& held = status->store.replicas;
    const auto found = std::ranges::find(held, id, &replication::ReplicaStatus::group);
    if (found != held.end()) reports[node] = *found;
  }
  return reports;
}

// The map doesn't tell a group's voters while it moves, or once the catalog has gone back.
GroupSurvey survey_group(const Survey& survey, GroupId id) {
  const std::vector<NodeId>& mapped = catalog::replicas_of(survey.map, id);
  const auto reports = reports_on(survey, id);
  GroupSurvey group{.id = id, .preferred_leader = mapped.front(), .members = {mapped}};
  std::tuple<std::uint64_t, LogIndex, bool> best;
  std::uint64_t leader_term = 0;
  // A log that takes no part may be of a history that a rollback has lost.
  const bool is_led = std::ranges::any_of(
      reports, [](const auto& report) { return report.second.role == Role::kLeader; });
  for (const auto& [node, report] : reports) {
    const std::tuple last(report.last_term, report.last_index,
                          replication::contains(report.members.voters, node));
    if (report.last_index > 0 && last > best && !(is_led && report.role == Role::kRecovering)) {
      best = last;
      group.members = report.members;
      group.best_log = node;
    }
    if (report.role == Role::kLeader && report.term >= leader_term) {
      group.leader = node;
      leader_term = report.term;
    }
  }
  group.all_take_part = std::ranges::all_of(group.members.voters,
                                            [&](NodeId node) { return survey.takes_part(node); });
  // A leader that has just lost its majority doesn't know it yet.
  const auto is_ready = [&](NodeId node) {
    return reports.contains(node) && reports.at(node).role != Role::kRecovering;
  };
  if (!replication::most_voters(group.members, is_ready)) group.leader.reset();
  for (const NodeId node : group.leader ? mapped : group.members.voters) {
    auto& report = group.replicas[node];
    if (reports.contains(node)) report = reports.at(node);
  }
  return group;
}

std::vector<NodeId> GroupSurvey::silent() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, report] : replicas) {
    if (!report) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeId> GroupSurvey::recovering() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, report] : replicas) {
    if (report && report->role == Role::kRecovering) nodes.push_back(node);
  }
  return nodes;
}

bool GroupSurvey::can_be_vouched_for() const {
  const auto is_held = [this](NodeId node) { return replicas.at(node).has_value(); };
  const auto is_whole = [this](NodeId node) {
    const auto& report = replicas.at(node);
    return report && report->is_whole && !report->is_astray;
  };
  if (leader || recovering().empty()) return false;
  if (awaits_operator()) return true;
  if (!all_take_part) return replication::most_voters(members, is_held);
  return replication::most_voters(members, is_whole) &&
         !std::ranges::all_of(members.voters, is_whole);
}

bool GroupSurvey::awaits_operator() const {
  return !leader && std::ranges::any_of(replicas, [](const auto& replica) {
    return replica.second && replica.second->awaits_operator;
  });
}

bool Survey::answers(NodeId node) const { return nodes.contains(node) && nodes.at(node).ok(); }

bool Survey::takes_part(NodeId node) const {
  return answers(node) && nodes.at(node)->store.refusal.ok();
}

Result<Survey> survey(Connection& connection) {
  Survey survey{.nodes = connection.ask_each(connection.node_ids(), node::GetStatus{})};
  auto map = newest_map(connection, survey.nodes);
  if (!map.ok()) return map.status();
  survey.map = survey.known_map = std::move(*map);
  follow_members(connection, survey);
  survey.groups.push_back(survey_group(survey, kCatalogGroup));
  for (std::uint32_t group = 0; group < survey.map.groups.size(); ++group) {
    survey.groups.push_back(survey_group(survey, GroupId{group}));
  }
  gather_programs(survey);
  return survey;
}

std::string name_of(std::vector<NodeId> nodes) {
  RangeSet set;
  for (const NodeId node : nodes) set.add(number(node));
  std::vector<std::string> runs;
  std::uint64_t count = 0;
  for (const auto& [begin, end] : set.runs()) {
    runs.push_back(end - begin == 1 ? fmt::to_string(begin) : fmt::format("{}-{}", begin, end - 1));
    count += end - begin;
  }
  return fmt::format("node{} {}", count == 1 ? "" : "s", fmt::join(runs, ", "));
}

std::string name_of(ProgramId program) { return fmt::format("{:016x}", number(program)); }

std::string format_bytes(std::uint64_t bytes) {
  const double mebibytes = static_cast<double>(bytes) / (1 << 20);
  return mebibytes < 1024 ? fmt::format("{:.1f} MiB", mebibytes)
                          : fmt::format("{:.1f} GiB", mebibytes / 1024);
}

std::vector<NodeId> stranded_copies(const Survey& survey) {
  std::vector<NodeId> copies;
  for (const GroupSurvey& group : survey.groups) {
    if (group.leader) continue;
    const auto may_be_original = [&](NodeId node) {
      const auto& report = group.replicas.at(node);
      return !report || (!report->is_copy && report->last_index > 0);
    };
    if (replication::most_voters(group.members, may_be_original)) continue;
    for (const auto& [node, report] : group.replicas) {
      if (report && report->is_copy) copies.push_back(node);
    }
  }
  return copies;
}

std::vector<NodeId> older_backups(const Survey& survey) {
  std::vector<NodeId> nodes;
  for (const GroupSurvey& group : survey.groups) {
    for (const auto& [node, report] : group.replicas) {
      if (report && !group.leader)
        std::ranges::copy(report->older_backups, std::back_inserter(nodes));
    }
  }
  return nodes;
}

std::string explain_copies(const std::vector<NodeId>& nodes) {
  return fmt::format(
      "the stores of {} are copies, with too few originals to catch up from. Put the originals "
      "back, or make the copies a new cluster with `tarn restore --adopt`. To go on from the "
      "originals that are left, see --accept-loss in `tarn recover --help`",
      name_of(nodes));
}

std::string describe_rollback(const Survey& survey) {
  std::vector<NodeId> nodes;
  std::vector<NodeId> written_off;
  for (const auto& [node, status] : survey.nodes) {
    if (!status.ok()) continue;
    for (const replication::ReplicaStatus& replica : status->store.replicas) {
      if (replica.is_astray) (replica.is_written_off ? written_off : nodes).push_back(node);
    }
  }
  if (nodes.empty() && written_off.empty()) return {};
  // With both kinds, a second disk may have come back and made a majority with the first.
  if (nodes.empty()) {
    return fmt::format(
        "disks are back after their loss was accepted, and some saved writes are left only on {}. "
        "They are kept, and their groups lack that replica. To go on without those writes, move "
        "that folder aside and start its node on an empty one. See \"If a lost disk comes back\" "
        "in docs/operate/failures.md",
        name_of(written_off));
  }
  return fmt::format(
      "disks were rolled back, and some saved writes are left only on {}. So every array was put "
      "in "
      "doubt, and every user's key and share ended. To go on without those writes, move that "
      "folder "
      "aside and start its node on an empty one. See \"After a rollback\" in "
      "docs/operate/failures.md",
      name_of(nodes));
}

std::string describe_outage(const Survey& survey) {
  std::size_t stalled = 0;
  std::vector<NodeId> silent;
  bool recoverable = false;
  for (const GroupSurvey& group : survey.groups) {
    if (group.leader) continue;
    ++stalled;
    const std::vector<NodeId> missing = group.silent();
    silent.insert(silent.end(), missing.begin(), missing.end());
    recoverable |= group.can_be_vouched_for();
  }
  if (stalled == 0) return {};
  const std::string count = fmt::format("{} of {} groups", stalled, survey.groups.size());
  if (const std::vector<NodeId> copies = stranded_copies(survey); !copies.empty()) {
    return fmt::format("{} don't serve, as {}", count, explain_copies(copies));
  }
  if (const std::vector<NodeId> older = older_backups(survey); !older.empty()) {
    return fmt::format(
        "{} don't serve, as the backups of {} are older than the others', so arrays would hold "
        "parts of both. Restore every node from one backup or, if there is none, see --accept-loss "
        "in `tarn recover --help`",
        count, name_of(older));
  }
  if (std::ranges::any_of(survey.groups, &GroupSurvey::awaits_operator)) {
    return count +
           " don't serve, as an empty, damaged or copied folder can't confirm that the others have "
           "every saved write. If none of those was rolled back, run `tarn recover`";
  }
  if (silent.empty()) {
    return count +
           " have no leader. If that lasts, most of their replicas are damaged or empty: see `tarn "
           "recover --help`";
  }
  return fmt::format("{} don't serve, as they wait for {}. No saved data is lost by waiting{}{}",
                     count, name_of(silent),
                     recoverable ? "; if a node will not return, see `tarn recover`" : "",
                     explain_empty(survey, silent));
}

}  // namespace tarn::cli
