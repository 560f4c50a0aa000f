// What every node says of itself, put together by group and by program.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/connection.hpp"
#include "node/admin_protocol.hpp"

namespace tarn::cli {

struct GroupSurvey {
  GroupId id{};
  // Each replica's report, or nothing if its node didn't answer or doesn't hold it yet.
  // They are those in the map if the group serves, and otherwise its own voters.
  std::map<NodeId, std::optional<replication::ReplicaStatus>> replicas;
  std::optional<NodeId> leader;  // Set if the group serves.
  NodeId preferred_leader{};
  replication::Membership members;  // By its most up-to-date log, or by the map if none has one.
  std::optional<NodeId> best_log;   // The node that has it.
  bool all_take_part = false;       // All its voters do, though some may hold no replica yet.

  std::vector<NodeId> silent() const;
  std::vector<NodeId> recovering() const;
  // Whether it waits for a voter that is silent or has lost its log, and could go on without.
  bool can_be_vouched_for() const;
  // Whether all its voters have compared their logs, and an empty or copied one leaves a doubt.
  bool awaits_operator() const;
};

struct ProgramSurvey {
  std::string label;
  std::string user;
  std::string activity;
  std::vector<NodeId> nodes;
  std::uint64_t memory_bytes = 0;
};

struct Survey {
  catalog::ClusterMap map;
  std::map<NodeId, Result<node::NodeStatus>> nodes;
  std::vector<GroupSurvey> groups;  // The catalog first.
  std::map<ProgramId, ProgramSurvey> programs;
  std::vector<NodeId> forgotten;  // See catalog::Belonging.
  std::set<NodeId> outsiders;     // The file lists them and they answer, but they are not members.
  // Forgotten nodes that still serve replicas by a map of a higher version, which programs prefer.
  std::vector<NodeId> rivals;
  catalog::ClusterMap known_map;  // As a node gave it. `map` also has what the file says.

  bool answers(NodeId node) const;
  // It answers, and its store is not another founding's.
  bool takes_part(NodeId node) const;
};

// Needs no majority. Fails only if no node answers, and then says why.
Result<Survey> survey(Connection& connection);

// Every replica of the group that a node has reported, whether or not it is a member.
std::map<NodeId, replication::ReplicaStatus> reports_on(const Survey& survey, GroupId id);
// From the map and the nodes of `survey`.
GroupSurvey survey_group(const Survey& survey, GroupId id);

// Such as "node 2" or "nodes 0-5, 9".
std::string name_of(std::vector<NodeId> nodes);
// As `tarn status` shows it and `tarn cancel` takes it.
std::string name_of(ProgramId program);
// Such as "1.5 GiB".
std::string format_bytes(std::uint64_t bytes);

// The nodes with a copied replica whose group has too few originals for it ever to catch up.
std::vector<NodeId> stranded_copies(const Survey& survey);
std::string explain_copies(const std::vector<NodeId>& nodes);
// The nodes that keep a group waiting as they were adopted from an earlier backup than its others.
std::vector<NodeId> older_backups(const Survey& survey);

// Which nodes hold saved writes that their groups have lost and what to do, or nothing if none
// does.
std::string describe_rollback(const Survey& survey);

// Why some groups don't serve and what to do, or nothing if all do.
std::string describe_outage(const Survey& survey);

}  // namespace tarn::cli
