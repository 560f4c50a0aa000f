#include "store/client/leases.hpp"

#include <mutex>

namespace tarn::store {

// How a hold that is dropped on any thread reaches the loop.
struct Leases::Inbox {
  std::mutex mutex;
  Leases* leases = nullptr;  // Null once the client has gone.

  void deliver(std::uint64_t key) {
    const std::lock_guard lock(mutex);
    if (leases == nullptr) return;
    leases->cluster_.scheduler().post([to = leases, key] { to->release(key); });
  }
};

Leases::Leases(Cluster& cluster) : cluster_(cluster), inbox_(std::make_shared<Inbox>()) {
  inbox_->leases = this;
}

Leases::~Leases() {
  const std::lock_guard lock(inbox_->mutex);
  inbox_->leases = nullptr;
}

Hold Leases::hold_snapshot(blocks::SnapshotLease snapshot) {
  std::set<GroupId> groups;
  for (const auto& [group, index] : snapshot.index) groups.insert(groups.end(), group);
  return hold({std::move(snapshot), std::move(groups)});
}

Hold Leases::hold_locks(const CallId& id, std::set<GroupId> groups, Task released) {
  return hold({id, std::move(groups), std::move(released)});
}

Hold Leases::hold_transaction(const CallId& id, Task released) {
  return hold({id, std::nullopt, std::move(released)});
}

Hold Leases::hold(Lease lease) {
  lease.taken = cluster_.scheduler().now();
  const std::uint64_t key = ++last_key_;
  leases_.emplace(key, std::move(lease));
  schedule_renewal();
  return {inbox_.get(), [inbox = inbox_, key](const void*) { inbox->deliver(key); }};
}

void Leases::release(std::uint64_t key) {
  const auto lease = leases_.extract(key);
  if (lease.mapped().released) lease.mapped().released();
}

void Leases::schedule_renewal() {
  if (leases_.empty() || std::exchange(renewal_due_, true)) return;
  cluster_.scheduler().after(blocks::kRenewInterval, [this] {
    renewal_due_ = false;
    renew();
    schedule_renewal();
  });
}

void Leases::renew() {
  const catalog::ClusterMap& map = cluster_.map();
  const Time now = cluster_.scheduler().now();
  blocks::Renew message;
  std::set<NodeId> nodes;
  for (const auto& [key, lease] : leases_) {
    if (now - lease.taken < blocks::kRenewInterval) continue;
    if (const auto* call = std::get_if<CallId>(&lease.subject)) {
      message.calls.push_back(*call);
    } else {
      message.snapshots.push_back(std::get<blocks::SnapshotLease>(lease.subject));
    }
    if (!lease.groups) {
      for (const catalog::Member& member : map.members) nodes.insert(member.id);
      continue;
    }
    for (const GroupId group : *lease.groups) {
      for (const NodeId node : catalog::holders_of(map, group)) nodes.insert(node);
    }
  }

  // A renewal succeeds at a node that the group has left, so no failure would show that it moved.
  if (!nodes.empty()) cluster_.suspect_map();
  // All nodes get the same bytes, which then cross each link of the tree once.
  std::vector<net::Request> requests(nodes.size(), net::request({}, message));
  auto request = requests.begin();
  for (const NodeId node : nodes) (request++)->to = {.node = node};
  cluster_.transport().call_each(std::move(requests), {.timeout = 4 * blocks::kRenewInterval},
                                 [](std::size_t, const Result<Buffer>&) {});
}

}  // namespace tarn::store
