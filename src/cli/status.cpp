// tarn status

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/commands.hpp"
#include "cli/local_cluster.hpp"
#include "cli/missing_blocks.hpp"
#include "cli/survey.hpp"
#include "cli/troubles.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/racks.hpp"

namespace tarn::cli {
namespace {

using Json = nlohmann::ordered_json;
using replication::ReplicaStatus;
using replication::Role;

const char* role_name(Role role) {
  switch (role) {
    case Role::kRecovering:
      return "recovering";
    case Role::kLearner:
      return "learner";
    case Role::kFollower:
      return "follower";
    case Role::kCandidate:
      return "candidate";
    case Role::kLeader:
      return "leader";
  }
  return "unknown";
}

std::size_t count_role(const node::NodeStatus& status, Role role) {
  return std::ranges::count(status.store.replicas, role, &ReplicaStatus::role);
}

const char* state_of(const Result<node::NodeStatus>& status) {
  if (!status.ok()) return status.code() == Code::kBusy ? "starting" : "down";
  if (!status->store.log_health.ok()) return "failing";
  if (status->cut_off) return "cut off";
  return status->store.incomplete.empty() ? "up" : "recovering";
}

Status problem_of(const Result<node::NodeStatus>& status) {
  if (status.ok() && std::ranges::any_of(status->store.replicas, &ReplicaStatus::is_astray))
    return {Code::kCorrupt, "it holds saved writes that the other nodes have lost"};
  return status.ok() ? status->store.log_health : status.status();
}

Json json_of(const catalog::Member& member, const Result<node::NodeStatus>& status) {
  Json json = {{"id", member.id},           {"host", member.host}, {"port", member.port},
               {"machine", member.machine}, {"rack", member.rack}, {"state", state_of(status)}};
  if (const Status problem = problem_of(status); !problem.ok()) json["problem"] = problem.message;
  if (!status.ok()) return json;
  const blobs::NodeStatus& blobs = status->store.blobs;
  if (status->store.blobs.usage.room) json["bytes_free"] = *status->store.blobs.usage.room;
  json.update({{"pid", status->pid},
               {"uptime_s", status->uptime_s},
               {"threads", status->threads},
               {"confines_workers", status->confines_workers},
               {"replicas", status->store.replicas.size()},
               {"leads", count_role(*status, Role::kLeader)},
               {"bytes_held", blobs.bytes_held},
               {"bytes_written", blobs.bytes_written},
               {"blobs_held", blobs.blobs_held},
               {"blobs_pending", blobs.copies_pending},
               {"blobs_missing", status->store.blobs.total_missing()},
               {"blobs_found_corrupt", blobs.corrupt_found},
               {"unreachable", Json::array()},
               {"workers", Json::array()}});
  if (!status->worker_trouble.empty()) json["worker_trouble"] = status->worker_trouble;
  if (const auto rate = status->measurements.link_bytes_per_s) json["link_bytes_per_s"] = *rate;
  if (const auto rate = status->measurements.disk_bytes_per_s) json["disk_bytes_per_s"] = *rate;
  for (std::size_t kind = 0; kind < net::kTrafficKindNames.size(); ++kind)
    json["bytes_sent"][std::string(net::kTrafficKindNames[kind])] = status->sent.bytes[kind];
  for (const auto& [peer, detour] : status->unreachable)
    json["unreachable"].push_back({{"node", peer}, {"through", detour ? Json(*detour) : Json()}});
  for (const node::WorkerStatus& worker : status->workers) {
    json["workers"].push_back(
        {{"program", cli::name_of(worker.program)},
         {"pid", worker.pid},
         {"memory_bytes", worker.memory_bytes},
         {"class", class_name(worker.program_class)},
         {"idle", worker.is_idle},
         {"gives_way", worker.hindrance.empty() ? Json() : Json(worker.hindrance)},
         {"stalled", worker.stalled}});
  }
  return json;
}

// Whether the node's replica has its log and its blocks.
bool is_complete(const Survey& survey, const GroupSurvey& group, NodeId node) {
  return group.replicas.at(node) && !survey.nodes.at(node)->store.incomplete.contains(group.id);
}

Json json_of(const Survey& survey, const GroupSurvey& group) {
  Json replicas = Json::array();
  for (const auto& [node, report] : group.replicas) {
    Json replica = {{"node", node},
                    {"role", report ? role_name(report->role) : "silent"},
                    {"complete", is_complete(survey, group, node)}};
    if (report) replica.update({{"term", report->term}, {"applied", report->saved_commit}});
    replicas.push_back(replica);
  }
  return {{"id", group.id == kCatalogGroup ? Json("catalog") : Json(group.id)},
          {"leader", group.leader ? Json(*group.leader) : Json()},
          {"replicas", replicas}};
}

// Nothing if the catalog doesn't answer.
std::optional<catalog::ListDoubted::Reply> ask_for_doubted(Connection& connection,
                                                           const Survey& survey) {
  const std::optional<NodeId> leader = survey.groups.front().leader;
  if (!leader) return std::nullopt;
  const auto doubted = connection.ask_each({*leader}, catalog::ListDoubted{}).at(*leader);
  return doubted.ok() ? std::optional(*doubted) : std::nullopt;
}

// Over all nodes, the largest first.
std::vector<blocks::Reader> readers_in(const Survey& survey) {
  std::map<std::uint64_t, blocks::Reader> by_holder;
  for (const auto& [id, status] : survey.nodes) {
    if (!status.ok()) continue;
    for (const blocks::Reader& reader : status->store.readers) {
      const auto [all, is_new] = by_holder.emplace(reader.holder, reader);
      if (!is_new) all->second.bytes += reader.bytes;
    }
  }
  std::vector<blocks::Reader> readers;
  readers.reserve(by_holder.size());
  for (const auto& [holder, reader] : by_holder) readers.push_back(reader);
  std::ranges::sort(readers, std::greater(), &blocks::Reader::bytes);
  return readers;
}

void print_readers(const Survey& survey) {
  for (const blocks::Reader& reader : readers_in(survey)) {
    fmt::print("A step of {} ({}), open for {} s, keeps {} of old versions.\n",
               reader.user.empty() ? "the operator" : reader.user, class_name(reader.program_class),
               reader.age_s, format_bytes(reader.bytes));
  }
}

void print_json(const Survey& survey, const std::optional<catalog::ListDoubted::Reply>& doubted) {
  const std::map<GroupId, std::string> crowded = catalog::crowded_groups(survey.map);
  Json json = {{"version", TARN_VERSION},
               {"serving", describe_outage(survey).empty()},
               {"one_machine", catalog::on_one_machine(survey.map)},
               {"groups_moving", survey.map.moves.size()},
               {"groups_splitting", survey.map.splits.under_way.size()},
               {"groups_retired", survey.map.last_tier().first},
               {"groups_crowded", crowded.size()},
               {"nodes_leaving", survey.map.leaving},
               {"nodes_outside", survey.outsiders},
               {"arrays_in_doubt", doubted ? Json(*doubted) : Json()},
               {"nodes", Json::array()},
               {"groups", Json::array()},
               {"programs", Json::array()},
               {"readers", Json::array()}};
  for (const blocks::Reader& reader : readers_in(survey)) {
    json["readers"].push_back({{"user", reader.user},
                               {"class", class_name(reader.program_class)},
                               {"age_s", reader.age_s},
                               {"old_bytes", reader.bytes}});
  }
  const placement::Health health = health_in(survey.nodes);
  for (const catalog::Member& member : survey.map.members) {
    Json& node = json["nodes"].emplace_back(json_of(member, survey.nodes.at(member.id)));
    if (const auto slow = health.slow.find(member.id); slow != health.slow.end()) {
      node["slow"] = {{"resource", name_of(slow->second.resource)},
                      {"speed", slow->second.speed},
                      {"set_aside", slow->second.is_set_aside()}};
      if (slow->second.lacks_descriptors)
        node["worker_trouble"] = "it has run out of file descriptors";
    }
  }
  for (const GroupSurvey& group : survey.groups) {
    Json& entry = json["groups"].emplace_back(json_of(survey, group));
    if (const auto rack = crowded.find(group.id); rack != crowded.end())
      entry["crowded_in"] = rack->second;
  }
  for (const auto& [id, program] : survey.programs) {
    json["programs"].push_back({{"id", cli::name_of(id)},
                                {"name", program.label},
                                {"user", program.user},
                                {"activity", program.activity},
                                {"nodes", program.nodes},
                                {"memory_bytes", program.memory_bytes}});
  }
  fmt::print("{}\n", json.dump(2, ' ', false, Json::error_handler_t::replace));
}

void print_nodes(const Survey& survey) {
  fmt::print("{:<5} {:<22} {:<11} {:>8} {:>5} {:>10} {:>10}\n", "NODE", "ADDRESS", "STATE",
             "REPLICAS", "LEADS", "DATA", "FREE");
  for (const catalog::Member& member : survey.map.members) {
    const auto& status = survey.nodes.at(member.id);
    std::string details;
    if (status.ok()) {
      details = fmt::format(
          "{:>8} {:>5} {:>10} {:>10}", status->store.replicas.size(),
          count_role(*status, Role::kLeader), format_bytes(status->store.blobs.bytes_held),
          status->store.blobs.usage.room ? format_bytes(*status->store.blobs.usage.room) : "-");
      if (const auto missing = status->store.blobs.total_missing(); missing > 0) {
        details += fmt::format("  {} blocks to copy", missing);
      }
      if (!status->confines_workers) details += "  workers are not confined";
    }
    if (survey.map.leaving.contains(member.id)) details += "  leaving";
    if (const Status problem = problem_of(status); !problem.ok()) details += "  " + problem.message;
    fmt::print("{:<5} {:<22} {:<11} {}\n", number(member.id),
               fmt::format("{}:{}", member.host, member.port), state_of(status), details);
  }
}

void print_outsiders(const Survey& survey) {
  if (survey.outsiders.empty()) return;
  fmt::print(
      "Running, but not in the cluster: {}. Such a node has left, or was added after the backup "
      "that the others were restored from. Stop it.\n",
      cli::name_of(std::vector(survey.outsiders.begin(), survey.outsiders.end())));
}

void print_forgotten(const Survey& survey) {
  if (survey.forgotten.empty()) return;
  fmt::print(
      "The cluster has gone back to before {} joined, and may lack writes that are left only "
      "there. "
      "See \"After a rollback\" in docs/operate/failures.md.\n",
      cli::name_of(survey.forgotten));
}

void print_groups(const Survey& survey) {
  const std::string outage = describe_outage(survey);
  const auto degraded = std::ranges::count_if(survey.groups, [&](const GroupSurvey& group) {
    return !std::ranges::all_of(group.replicas, [&](const auto& replica) {
      return is_complete(survey, group, replica.first);
    });
  });
  if (!outage.empty()) {
    fmt::print("\n{}.\n", outage);
  } else if (degraded > 0) {
    fmt::print("\nAll {} groups serve, {} of them with a replica missing.\n", survey.groups.size(),
               degraded);
  } else {
    fmt::print("\nAll {} groups serve, with all their replicas.\n", survey.groups.size());
  }
  if (const std::string rollback = describe_rollback(survey); !rollback.empty())
    fmt::print("Some {}.\n", rollback);
  if (const std::size_t moving = survey.map.moves.size(); moving > 0) {
    fmt::print("The replicas of {} groups are being moved.\n", moving);
  }
  if (catalog::on_one_machine(survey.map)) {
    fmt::print("All nodes are on one machine: the data survives a node's loss, not its disk's.\n");
  }
}

void print_racks(const catalog::ClusterMap& map) {
  const bool has_two = catalog::count_racks(map) == 2;
  if (has_two) fmt::print("There are two racks. It takes three to outlast the loss of any one.\n");
  std::map<std::string, std::set<GroupId>> by_rack;
  for (const auto& [group, rack] : catalog::crowded_groups(map)) by_rack[rack].insert(group);
  for (const auto& [rack, groups] : by_rack) {
    fmt::print("{} holds {} replicas of {} of the groups{}. Its loss would stop them.\n",
               rack.empty() ? "The unnamed rack" : fmt::format("Rack '{}'", rack),
               has_two ? "all" : "most", groups.size(),
               groups.contains(kCatalogGroup) ? ", including the catalog" : "");
  }
}

void print_programs(const Survey& survey) {
  if (survey.programs.empty()) return fmt::print("No program is running.\n");
  fmt::print("\n{:<16}  {:<16} {:<10} {:>5} {:>10}  {}\n", "PROGRAM", "NAME", "USER", "NODES",
             "MEMORY", "ACTIVITY");
  for (const auto& [id, program] : survey.programs) {
    fmt::print("{:<16}  {:<16} {:<10} {:>5} {:>10}  {}\n", cli::name_of(id), program.label,
               program.user.empty() ? "operator" : program.user, program.nodes.size(),
               format_bytes(program.memory_bytes), program.activity);
  }
}

// The file may have been rewritten without them.
void add_local_outsiders(const LocalCluster& local, Survey& survey) {
  for (const NodeId node : local.nodes_present()) {
    if (!survey.nodes.contains(node) && local.process_of(node)) survey.outsiders.insert(node);
  }
}

struct StatusOptions {
  os::Path cluster_file;
  bool json = false;
};

Status show(const StatusOptions& options) {
  const auto connection = Connection::open(options.cluster_file);
  if (!connection.ok()) return connection.status();
  auto state = survey(**connection);
  if (!state.ok()) return state.status();
  add_local_outsiders(LocalCluster::around((*connection)->cluster_file()), *state);
  const auto doubted = ask_for_doubted(**connection, *state);
  if (options.json) {
    print_json(*state, doubted);
  } else {
    print_nodes(*state);
    print_groups(*state);
    print_racks(state->map);
    print_outsiders(*state);
    print_forgotten(*state);
    for (const std::string& line : describe_troubles(state->nodes, state->map))
      fmt::print("{}\n", line);
    if (doubted) print_doubted(*doubted);
    print_programs(*state);
    print_readers(*state);
  }
  return {};
}

}  // namespace

Action define_status(CLI::App& command) {
  const auto options = std::make_shared<StatusOptions>();
  add_cluster_options(command, options->cluster_file);
  command.add_flag("--json", options->json, "Print every node and replica as JSON");
  return [options] { return show(*options); };
}

}  // namespace tarn::cli
