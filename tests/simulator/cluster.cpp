#include "simulator/cluster.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "store/catalog/placement.hpp"
#include "store/catalog/planner.hpp"
#include "store/client/replicas.hpp"

namespace tarn::sim {

namespace {

std::vector<std::uint32_t> numbers_of(const std::vector<NodeId>& nodes) {
  std::vector<std::uint32_t> numbers(nodes.size());
  std::ranges::transform(nodes, numbers.begin(), number<NodeId>);
  return numbers;
}

std::string describe(const replication::ReplicaStatus& replica) {
  constexpr std::array kRoles{"recovering", "learner", "follower", "candidate", "leader"};
  return fmt::format(
      "group {}: {} in term {}, last {}, committed {}, applied {}, voters {}, learners {}, waiting "
      "for {}",
      static_cast<int>(replica.group), kRoles.at(static_cast<std::size_t>(replica.role)),
      replica.term, replica.last_index, replica.commit_index, replica.applied_index,
      numbers_of(replica.members.voters), numbers_of(replica.members.learners),
      numbers_of(replica.waiting_for));
}

}  // namespace

Cluster::Cluster(World& world, const Plan& plan, Ledger& ledger)
    : world_(world), plan_(plan), ledger_(ledger) {
  std::vector<catalog::Member> members;
  while (members.size() < plan.nodes) members.push_back(add_machine());
  map_ = first_ = *catalog::first_map(std::move(members));
}

catalog::Member Cluster::add_machine() {
  const auto node = static_cast<NodeId>(nodes_.size());
  nodes_.push_back(node);
  machines_.push_back({&world_.add_disk()});
  const std::string machine = fmt::format("machine{}", number(node));
  return {node, machine, 7000, machine, fmt::format("rack{}", number(node))};
}

store::Client& Cluster::make_client(Process& process, store::ClientOptions options) const {
  options.find_seeds = [this](const Done<std::vector<NodeId>>& done) { done(nodes_); };
  auto& client = process.make<store::Client>(process, nodes_, std::move(options));
  // Its saves then count as large.
  if (process.random() % 2 == 0) client.replicas().keep_uploads_within(std::size_t{32} << 10);
  return client;
}

void Cluster::on_map(const catalog::ClusterMap& map) {
  if (map.version <= map_.version) return;
  for (const catalog::Member& member : map_.members) {
    if (catalog::find_member(map, member.id) != nullptr || keeps_drained_nodes_) continue;
    ledger_.reach("node drained");
    world_.after(world_.random().between(Duration{}, std::chrono::seconds(2)),
                 [this, node = member.id] {
                   crash(node, true);
                   machines_[number(node)].retired = true;
                 });
  }
  if (map.groups != map_.groups)
    ledger_.reach(map.groups.size() == map_.groups.size() ? "replica moved" : "groups split");
  map_ = map;
}

void Cluster::start(NodeId node) {
  if (world_.node(node) != nullptr || lost(node) || machines_[number(node)].retired) return;
  spdlog::info("node {} starts", number(node));
  Process& process = world_.start_node(node);
  process.jump_wall_clock(machines_[number(node)].wall_clock_error);
  server::ServerOptions options = plan_.server;
  if (machines_[number(node)].on_own_folder)
    options.catalog.on_map = [this](const catalog::ClusterMap& map) { on_map(map); };
  for (const catalog::Member& member : map_.members) options.nodes.push_back(member.id);
  options.adopted = adopted_;
  options.catalog.adoption_ends_shares = adoption_ends_shares_;
  if (splits_ && !plan_.grows()) options.catalog.split_after = std::chrono::milliseconds(200);
  if (!machines_[number(node)].has_room) options.blobs.max_bytes = 1;
  options.use_order = [this](replication::FoundingId founding) {
    if (!ordered_) ordered_ = founding;
    return ordered_ == founding;
  };
  options.on_joined = [this] { ordered_ = replication::FoundingId{}; };  // The order is deleted.
  options.blobs.is_slow = [&process, spells = process.random()] {
    return (spells >> (process.now().time_since_epoch() / std::chrono::seconds(1) & 63) & 1) != 0;
  };
  options.blobs.on_stored = [this, node](GroupId group, const BlobId& blob) {
    machines_[number(node)].stored.insert({group, blob});
  };
  auto& server = process.make<server::Server>(node, process, disk(node), first_, options);
  server.start([this, node, &server](Result<Nothing> started) {
    on_started(node, server, started.status());
  });
}

void Cluster::on_started(NodeId node, server::Server& server, const Status& status) {
  if (status.ok()) {
    machines_[number(node)].server = &server;
    return;
  }
  if (status.code != Code::kNoSpace && !disk(node).failed()) {
    return ledger_.violate("node {} refused to start: {}", number(node), status.message);
  }
  // It exits, and its supervisor tries again.
  Process* const process = world_.node(node);
  process->pause();
  world_.after({}, [this, node, process] {
    if (process->alive()) crash(node, false);
  });
  world_.after(std::chrono::milliseconds(500), [this, node] { start(node); });
}

void Cluster::crash(NodeId node, bool power_lost) {
  if (Process* const process = world_.node(node)) {
    spdlog::info("node {} {}", number(node), power_lost ? "loses power" : "is killed");
    machines_[number(node)].server = nullptr;
    process->crash();
  }
  power_lost ? disk(node).lose_power() : disk(node).restart();
}

void Cluster::lose(NodeId node) {
  crash(node, true);
  machines_[number(node)].lost = true;
}

void Cluster::set_wall_clock_error(NodeId node, std::chrono::seconds error) {
  const auto before = std::exchange(machines_[number(node)].wall_clock_error, error);
  if (Process* const process = world_.node(node)) process->jump_wall_clock(error - before);
}

void Cluster::log_status() {
  for (const NodeId node : nodes_) {
    if (server(node) == nullptr) continue;
    for (const auto& replica : server(node)->status().replicas) {
      spdlog::info("node {} has {}", number(node), describe(replica));
    }
  }
}

std::string Cluster::ailment() {
  std::map<NodeId, server::NodeStatus> statuses;
  for (const NodeId node : nodes_) {
    if (lost(node) || catalog::find_member(map_, node) == nullptr) continue;
    if (server(node) == nullptr) return fmt::format("node {} is not up", number(node));
    const Status health = (statuses[node] = server(node)->status()).log_health;
    if (!health.ok()) return fmt::format("node {}: {}", number(node), health.message);
  }
  std::string found = ailment_of(kCatalogGroup, statuses);
  for (std::uint32_t group = 0; group < map_.groups.size() && found.empty(); ++group) {
    found = ailment_of(GroupId{group}, statuses);
  }
  if (found.empty() && !(map_.moves.empty() && map_.leaving.empty())) return "replicas are moving";
  const bool misses_node =
      std::ranges::any_of(map_.catalog, [this](NodeId node) { return lost(node); });
  if (found.empty() && (!map_.splits.under_way.empty() ||
                        (splits_ && !misses_node && catalog::children_wanted(map_) > 1)))
    return "groups are splitting";
  return found;
}

std::string Cluster::ailment_of(GroupId group,
                                const std::map<NodeId, server::NodeStatus>& statuses) const {
  using replication::Role;
  const std::vector<NodeId>& replicas = catalog::replicas_of(map_, group);
  int leaders = 0;
  for (const NodeId node : replicas) {
    const auto about = [&](const std::string& what) {
      return fmt::format("node {}, a replica of group {}, {}", number(node),
                         static_cast<int>(group), what);
    };
    if (lost(node)) {
      // A catalog of five may have nowhere to go, and still has a majority to spare.
      if (replicas.size() == map_.members.size() - map_.leaving.size()) continue;
      return about("is lost and has not been replaced");
    }
    const server::NodeStatus& status = statuses.at(node);
    const auto replica =
        std::ranges::find(status.replicas, group, &replication::ReplicaStatus::group);
    if (replica == status.replicas.end()) return about("doesn't hold it");
    if ((replica->role != Role::kLeader && replica->role != Role::kFollower) || !replica->is_whole)
      return about("has " + describe(*replica));
    if (!std::ranges::is_permutation(replica->members.voters, replicas) ||
        !replica->members.learners.empty()) {
      return about("differs from the map: " + describe(*replica));
    }
    const auto missing = status.blobs.missing.find(group);
    if (missing != status.blobs.missing.end() && missing->second > 0) return about("lacks blobs");
    leaders += replica->role == Role::kLeader ? 1 : 0;
  }
  return leaders == 1 ? ""
                      : fmt::format("group {} has {} leaders", static_cast<int>(group), leaders);
}

}  // namespace tarn::sim
