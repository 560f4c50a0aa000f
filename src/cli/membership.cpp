#include "cli/membership.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <set>

#include "cli/local_cluster.hpp"
#include "cli/survey.hpp"
#include "node/members.hpp"

namespace tarn::cli {
namespace {

std::size_t replicas_leaving(const catalog::ClusterMap& map) {
  const auto is_leaving = [&](NodeId node) { return map.leaving.contains(node); };
  std::size_t count = std::ranges::count_if(map.catalog, is_leaving);
  for (const auto& replicas : map.groups) count += std::ranges::count_if(replicas, is_leaving);
  return count;
}

// Notices that moves have come to rest on nodes with no room.
class RoomWatch {
 public:
  Status check(Connection& connection, const catalog::ClusterMap& map) {
    const Time now = connection.transport().scheduler().now();
    if (now < next_look_) return {};
    next_look_ = now + kBetweenLooks;
    std::set<NodeId> targets;
    for (const auto& [group, replicas] : map.moves)
      targets.insert(replicas.begin(), replicas.end());
    std::vector<NodeId> full;
    std::uint64_t copied = 0;
    for (const auto& [node, status] :
         connection.ask_each({targets.begin(), targets.end()}, node::GetStatus{})) {
      if (!status.ok()) continue;
      copied += status->store.blobs.blobs_copied_in;
      if (status->store.is_full && status->store.blobs.total_missing() > 0) full.push_back(node);
    }
    const std::pair progress(map.version, copied);
    if (std::exchange(progress_, progress) != progress || full.empty()) still_looks_ = 0;
    if (++still_looks_ <= kMostStillLooks) return {};
    return fault(Code::kNoSpace,
                 "there is no room on {} for the replicas that are left to move. They stay where "
                 "they are, so keep their node running. The move goes on by itself once you remove "
                 "arrays, or add disk or a node",
                 name_of(full));
  }

 private:
  static constexpr Duration kBetweenLooks = std::chrono::seconds(3);
  static constexpr int kMostStillLooks = 5;

  Time next_look_{};
  std::pair<std::uint64_t, std::uint64_t> progress_;
  int still_looks_ = 0;
};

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
  // The map doesn't show the IDs of nodes that have left, and those are never reused.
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
  Status status = change(members, replaced);
  while (status.code == Code::kExists) {
    for (catalog::Member& member : members) member.id = NodeId{number(member.id) + 1};
    status = change(members, replaced);
  }
  if (!status.ok()) return status;
  return members.front().id;
}

Status Membership::drain(NodeId node) { return change({}, node); }

Status Membership::await_departures() {
  std::size_t reported = 0;
  RoomWatch room;
  while (!map().leaving.empty()) {
    if (const std::size_t left = replicas_leaving(map()); std::exchange(reported, left) != left) {
      fmt::print(stderr, "Replicas left to move: {}\n", left);
    }
    store_->connection().sleep(std::chrono::milliseconds(250));
    if (Status refreshed = refresh(); !refreshed.ok()) return refreshed;
    if (Status fits = room.check(connection(), map()); !fits.ok()) return fits;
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
