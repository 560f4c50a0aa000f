#include "cli/membership.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <set>

#include "cli/local_cluster.hpp"
#include "cli/move_watch.hpp"
#include "node/members.hpp"
#include "store/catalog/placement.hpp"

namespace tarn::cli {
namespace {

std::size_t replicas_leaving(const catalog::ClusterMap& map) {
  const auto is_leaving = [&](NodeId node) { return map.leaving.contains(node); };
  std::size_t count = std::ranges::count_if(map.catalog, is_leaving);
  for (const auto& replicas : map.groups) count += std::ranges::count_if(replicas, is_leaving);
  return count;
}

// The nodes on other machines, if the first machine still has every replica.
std::set<NodeId> unused_hosts(const catalog::ClusterMap& map) {
  const std::string& first = map.members.front().machine;
  std::set<NodeId> nodes;
  if (!catalog::has_all_replicas(map, first)) return nodes;
  for (const catalog::Member& member : map.members)
    if (member.machine != first) nodes.insert(member.id);
  return nodes;
}

}  // namespace

Result<std::unique_ptr<Membership>> Membership::open(const os::Path& cluster_file) {
  auto store = StoreConnection::open(cluster_file);
  if (!store.ok()) return store.status();
  auto membership = std::make_unique<Membership>(std::move(*store));
  if (Status refreshed = membership->refresh(); !refreshed.ok()) return refreshed;
  return membership;
}

Result<NodeId> Membership::add(std::vector<catalog::Member> members,
                               std::optional<NodeId> replaced) {
  // The map doesn't show the IDs of nodes that have left, and those are never reused. Or another
  // command has just taken the ID, and perhaps the address.
  while (true) {
    Status status = number_anew(members);
    if (!status.ok()) return status;
    status = change(members, replaced);
    if (status.ok()) return members.front().id;
    if (status.code == Code::kExists) status = refresh();
    if (!status.ok()) return status;
  }
}

Status Membership::number_anew(std::vector<catalog::Member>& members) const {
  NodeId id = std::max(members.front().id, map().members.back().id);
  config::Cluster grown = file_;
  std::vector<config::Node> others = config::with_listed_addresses(file_, node::nodes_of(map()));
  for (catalog::Member& member : members) {
    for (const config::Node& other : others) {
      if (other.host != member.host || other.port != member.port) continue;
      return fault(Code::kExists, "node {} has the address {}:{} already. Nothing changed",
                   number(other.id), other.host, other.port);
    }
    member.id = id = NodeId{number(id) + 1};
    grown.nodes.push_back({member.id, member.host, member.port, member.machine, member.rack});
    others.push_back(grown.nodes.back());
  }
  if (Status valid = config::check_cluster(store_->connection().cluster_file(), grown); !valid.ok())
    return fault(valid.code, "the node was not added, as it could not be listed in {}",
                 valid.message);
  return {};
}

Status Membership::drain(const std::set<NodeId>& nodes) {
  const auto changed = store_->ask(&store::Client::drain_members, nodes);
  if (changed.ok()) return refresh();
  Status refusal = changed.status();
  const std::set<NodeId> unused = unused_hosts(map());
  if (refusal.code == Code::kInvalid && unused != nodes && std::ranges::includes(unused, nodes)) {
    refusal.message += ". To take away all the hosts that were added, run: tarn drain";
    for (const NodeId node : unused) refusal.message += fmt::format(" {}", number(node));
  }
  return refusal;
}

Status Membership::await_departures() {
  std::size_t reported = 0;
  MoveWatch watch{std::chrono::seconds(file_.repair_after_s)};
  while (!map().leaving.empty()) {
    if (const std::size_t left = replicas_leaving(map()); std::exchange(reported, left) != left) {
      fmt::print(stderr, "Replicas left to move: {}\n", left);
    }
    store_->connection().sleep(std::chrono::milliseconds(250));
    if (Status refreshed = refresh(); !refreshed.ok()) return refreshed;
    if (Status moving = watch.check(connection(), map()); !moving.ok()) return moving;
  }
  return stop_former_members();
}

Status Membership::change(const std::vector<catalog::Member>& added,
                          std::optional<NodeId> drained) {
  const auto changed = store_->ask(&store::Client::add_members, added, drained);
  return changed.ok() ? refresh() : changed.status();
}

// Commands take turns, or one could write an older map, or an older file, over another's.
Status Membership::refresh() {
  const os::Path& path = store_->connection().cluster_file();
  // Where a folder can't be locked, as on NFS, the next command mends the file.
  const auto folder = os::open(path.parent_path() / ".", O_RDONLY);
  if (folder.ok()) ::flock(folder->get(), LOCK_EX);
  if (auto latest = config::read_cluster(path); latest.ok() && latest->id == file_.id)
    file_ = std::move(*latest);
  const auto refreshed = store_->ask(&store::Client::refresh_map);
  if (!refreshed.ok()) return refreshed.status();
  std::vector<config::Node> members = config::with_listed_addresses(file_, node::nodes_of(map()));
  leave_out_misfit(members);
  if (members == file_.nodes) return {};
  if (file_.founders.empty()) file_.founders = file_.nodes;
  file_.nodes = std::move(members);
  return config::write_cluster(store_->connection().cluster_file(), file_);
}

// An earlier version, or two operators at once, may have added a member that no file can list. It
// has never run, and must not keep the commands from draining it.
void Membership::leave_out_misfit(std::vector<config::Node>& members) const {
  const auto fit = [this](std::vector<config::Node> nodes) {
    config::Cluster cluster = file_;
    cluster.nodes = std::move(nodes);
    return config::check_cluster(store_->connection().cluster_file(), cluster).ok();
  };
  if (members == file_.nodes || fit(members)) return;
  for (auto misfit = members.end(); misfit != members.begin();) {
    --misfit;
    std::vector<config::Node> others = members;
    std::erase(others, *misfit);
    if (!fit(others)) continue;
    members = std::move(others);
    return;
  }
}

Status Membership::stop_former_members() const {
  if (file_.home == 0) return {};
  const LocalCluster local = LocalCluster::around(store_->connection().cluster_file());
  std::vector<NodeId> former = local.nodes_present();
  std::erase_if(former, [&](NodeId node) { return catalog::find_member(map(), node) != nullptr; });
  return local.stop(former).status();
}

}  // namespace tarn::cli
