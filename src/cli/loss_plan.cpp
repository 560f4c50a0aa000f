#include "cli/loss_plan.hpp"

#include "store/catalog/placement.hpp"
#include "store/catalog/tiers.hpp"
#include "store/replication/membership.hpp"

namespace tarn::cli {
namespace {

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

// The replica of the nearest forebear, and of those the latest, that still has the group's blocks.
std::optional<server::ForceRecovery::Orphan> find_forebear(const Survey& survey,
                                                           const GroupSurvey& group) {
  std::optional<std::tuple<GroupId, std::uint64_t, LogIndex, bool, NodeId>> best;
  for (const auto& [node, status] : survey.nodes) {
    if (!survey.takes_part(node)) continue;
    for (const replication::ReplicaStatus& log : status->store.replicas) {
      if (log.last_index == 0 || !status->store.undivided.contains(log.group) ||
          !catalog::is_retired(survey.map, log.group) ||
          !catalog::heirs_of(survey.map, log.group).contains(group.id))
        continue;
      const std::tuple merit(log.group, log.last_term, log.last_index,
                             !status->store.incomplete.contains(log.group), node);
      if (!best || merit > *best) best = merit;
    }
  }
  if (!best) return std::nullopt;
  server::ForceRecovery::Orphan orphan{std::get<GroupId>(*best), std::get<NodeId>(*best),
                                       group.members.voters};
  if (std::ranges::count(orphan.voters, orphan.holder) == 0) orphan.voters.push_back(orphan.holder);
  return orphan;
}

// Adds the groups that can't resume by themselves, and of which no silent node can have a log.
void add_lost_groups(const Survey& survey, server::ForceRecovery& request) {
  const auto takes_part = [&](NodeId node) { return survey.takes_part(node); };
  if (!is_map_current(survey)) return;
  for (const GroupSurvey& group : survey.groups) {
    if (group.leader || !std::ranges::all_of(catalog::holders_of(survey.map, group.id), takes_part))
      continue;
    if (const auto orphan = group.best_log ? std::nullopt : find_forebear(survey, group)) {
      request.orphans[group.id] = *orphan;
    } else if (!group.best_log) {
      request.lost_groups[group.id] = group.members.voters;
    } else if (is_stranded(survey, group, *group.best_log)) {
      std::vector<NodeId>& voters = request.stranded_groups[group.id] = {*group.best_log};
      std::ranges::remove_copy(catalog::replicas_of(survey.map, group.id),
                               std::back_inserter(voters), *group.best_log);
    }
  }
}

// Wherever a history forks, an era begins.
bool are_of_one_history(const replication::ReplicaStatus& one,
                        const replication::ReplicaStatus& other) {
  const LogIndex common = std::min(one.commit_index, other.commit_index);
  return std::equal(one.eras.begin(), one.eras.upper_bound(common), other.eras.begin(),
                    other.eras.upper_bound(common));
}

using Overruled = std::map<NodeId, std::vector<GroupId>>;

// The nodes with logs of groups that have split since a rollback, or of their offspring. They must
// be emptied together, as any that is emptied before the others copies the same history again.
std::vector<NodeId> holders_of_later_splits(const Survey& survey) {
  std::set<NodeId> keepers;
  std::vector<GroupId> groups;
  for (const auto& [node, status] : survey.nodes) {
    if (!status.ok()) continue;
    for (const replication::ReplicaStatus& log : status->store.replicas) {
      if (!log.is_astray) continue;
      keepers.insert(node);
      if (status->store.undivided.contains(log.group) && catalog::is_retired(survey.map, log.group))
        groups.push_back(log.group);
    }
  }
  std::vector<NodeId> nodes;
  while (!groups.empty()) {
    const GroupId group = groups.back();
    groups.pop_back();
    for (const auto& [node, log] : reports_on(survey, group))
      if (!keepers.contains(node)) nodes.push_back(node);
    const catalog::GroupRange children = catalog::children_of(survey.map, group);
    for (std::uint32_t id = children.first; id < children.end(); ++id)
      groups.push_back(GroupId{id});
  }
  return nodes;
}

// Groups that have come of the other history must begin again, from their forebear's blocks.
// If `only_on` is set, no other node gives up a log.
Status overrule_offspring(const Survey& survey, GroupId parent, std::optional<NodeId> only_on,
                          Overruled& overruled) {
  const catalog::GroupRange children = catalog::children_of(survey.map, parent);
  for (std::uint32_t id = children.first; id < children.end(); ++id) {
    const GroupId child{id};
    bool must_stay = survey_group(survey, child).leader.has_value();
    for (const auto& [node, log] : reports_on(survey, child)) {
      if (log.last_index == 0 || log.is_astray) continue;
      overruled[node].push_back(child);
      must_stay = must_stay || only_on.value_or(node) != node;
    }
    if (must_stay) {
      return fault(
          Code::kDenied,
          "nothing changed, as {} has split since some of its writes were lost, and {} still "
          "has what was written since. Put the emptied nodes' folders back. Or stop {} together, "
          "move their folders aside, start them on empty ones and repeat this command. "
          "That also loses any other group that only they hold",
          tarn::name_of(parent), tarn::name_of(child), name_of(holders_of_later_splits(survey)));
    }
    if (Status later = overrule_offspring(survey, child, only_on, overruled); !later.ok())
      return later;
  }
  return {};
}

}  // namespace

Result<Overruled> plan_overruling(const Survey& survey) {
  Overruled overruled;
  for (const GroupSurvey& group : survey.groups) {
    if (group.leader) continue;
    const auto logs = reports_on(survey, group.id);
    const auto proof =
        std::ranges::find_if(logs, [](const auto& log) { return log.second.is_astray; });
    if (proof == logs.end()) continue;
    const auto may_hold_rival = [&](NodeId node) {
      return logs.contains(node) ? !are_of_one_history(logs.at(node), proof->second)
                                 : !survey.takes_part(node);
    };
    for (const auto& [node, log] : logs) {
      if (log.leader)
        return fault(Code::kBusy, "nothing changed, as {} may still have a leader. Try again",
                     tarn::name_of(group.id));
    }
    for (const auto& [node, log] : logs) {
      if (!may_hold_rival(node)) continue;
      // The operator has given up a history that is written off, so it never prevails unasked.
      if (log.is_astray || proof->second.is_written_off ||
          replication::most_voters(log.members, may_hold_rival)) {
        return fault(Code::kBusy,
                     "nothing changed, as {} and {} hold different histories of {}. Start every "
                     "node, on an empty folder if you give up its history",
                     name_of({proof->first}), name_of({node}), tarn::name_of(group.id));
      }
      overruled[node].push_back(group.id);
    }
    if (!survey.nodes.at(proof->first)->store.undivided.contains(group.id)) continue;
    // The node may have caught up with the children, and can't be emptied of those alone.
    const auto only_on = proof->second.is_written_off ? std::optional(proof->first) : std::nullopt;
    if (Status later = overrule_offspring(survey, group.id, only_on, overruled); !later.ok())
      return later;
  }
  return overruled;
}

Result<server::ForceRecovery> plan_loss(const Survey& survey) {
  if (Status safe = check_no_better_log(survey); !safe.ok()) return safe;
  server::ForceRecovery request{.accept_loss = true};
  add_lost_groups(survey, request);
  request.voters = request.stranded_groups;
  for (const GroupSurvey& group : survey.groups) {
    // An orphan's forebear may yet bear it by itself, on its own voters.
    if (group.best_log || request.lost_groups.contains(group.id))
      request.voters.try_emplace(group.id, group.members.voters);
  }
  if (!survey.groups.front().leader) request.newest_map = survey.known_map;
  return request;
}

}  // namespace tarn::cli
