#include "store/client/leases.hpp"

#include <mutex>

#include "store/blocks/readers.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::store {
namespace {

constexpr Duration kTimeout = 4 * blocks::kRenewInterval;
constexpr Duration kTimeoutAtExit = std::chrono::milliseconds(200);
// By then a node that can't be told of a dropped snapshot has let it lapse.
constexpr Duration kLongestTelling = std::chrono::minutes(10);

}  // namespace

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
  snapshot.number = last_key_ + 1;
  return hold({std::move(snapshot), std::move(groups)});
}

Hold Leases::hold_locks(const CallId& id, std::set<GroupId> groups, Task released) {
  return hold({id, std::move(groups), std::move(released)});
}

Hold Leases::hold_transaction(const CallId& id, Task released) {
  return hold({id, std::nullopt, std::move(released)});
}

Hold Leases::hold(Lease lease) {
  lease.due = cluster_.scheduler().now() + blocks::kRenewInterval;
  lease.tier = cluster_.map().last_tier();
  const std::uint64_t key = ++last_key_;
  leases_.emplace(key, std::move(lease));
  schedule_renewal();
  return {inbox_.get(), [inbox = inbox_, key](const void*) { inbox->deliver(key); }};
}

void Leases::release(std::uint64_t key) {
  const auto lease = leases_.extract(key);
  // Nodes to which its groups have moved since it was last renewed have copied it.
  if (std::holds_alternative<blocks::SnapshotLease>(lease.mapped().subject) && !told_.empty() &&
      cluster_.scheduler().now() >= lease.mapped().due) {
    for (const NodeId node : nodes_of(lease.mapped()))
      told_[node] = {sequence_, cluster_.scheduler().now()};
  }
  if (lease.mapped().released) lease.mapped().released();
}

void Leases::announce_snapshots() {
  for (auto& [key, lease] : leases_) {
    if (std::holds_alternative<blocks::SnapshotLease>(lease.subject)) lease.due = {};
  }
  renew(kTimeout);
}

void Leases::report_dropped(Task done) { renew(kTimeoutAtExit, std::move(done)); }

void Leases::free_space(ProgramClass program_class, std::uint32_t readers, Done<bool> done) {
  std::vector<net::Request> requests;
  for (const catalog::Member& member : cluster_.map().members)
    requests.push_back(
        net::request({member.id}, blocks::FreeSpace{holder_, program_class, readers}));
  const auto took_any = std::make_shared<bool>();
  const auto one_done = catalog::gather(
      requests.size(), [took_any, done = std::move(done)](const Status&) { done(*took_any); });
  cluster_.transport().call_each(std::move(requests), {.timeout = kTimeout},
                                 [took_any, one_done](std::size_t, Result<Buffer> reply) {
                                   const auto took = net::parse<bool>(std::move(reply));
                                   *took_any |= took.ok() && *took;
                                   one_done({});
                                 });
}

void Leases::schedule_renewal() {
  if ((leases_.empty() && told_.empty()) || std::exchange(renewal_due_, true)) return;
  cluster_.scheduler().after(blocks::kRenewInterval, [this] {
    renewal_due_ = false;
    const std::uint64_t before = sequence_;
    renew(kTimeout);
    // A renewal succeeds at a node that the group has left, so no failure would show that it moved.
    if (sequence_ != before) cluster_.suspect_map();
    schedule_renewal();
  });
}

std::set<NodeId> Leases::nodes_of(const Lease& lease) const {
  const catalog::ClusterMap& map = cluster_.map();
  std::set<NodeId> nodes;
  if (!lease.groups) {
    for (const catalog::Member& member : map.members) nodes.insert(member.id);
    return nodes;
  }
  for (const GroupId group : *lease.groups) {
    for (const NodeId node : catalog::holders_of(map, group)) nodes.insert(node);
    // A gate that retired long ago has passed nothing of this on.
    if (lease.tier == map.last_tier() && std::holds_alternative<CallId>(lease.subject)) continue;
    const catalog::GroupRange heirs = catalog::heirs_of(map, group);
    for (std::uint32_t heir = heirs.first; heirs.count > 1 && heir < heirs.end(); ++heir) {
      for (const NodeId node : catalog::holders_of(map, GroupId{heir})) nodes.insert(node);
    }
  }
  return nodes;
}

void Leases::renew(Duration timeout, Task done) {
  const Time now = cluster_.scheduler().now();
  blocks::Renew message{
      .sequence = sequence_ + 1, .program_class = class_, .is_backup = is_backup_};
  std::set<NodeId> nodes;
  for (const auto& [key, lease] : leases_) {
    if (now < lease.due) continue;
    if (const auto* call = std::get_if<CallId>(&lease.subject)) {
      message.calls.push_back(*call);
    } else {
      message.snapshots.push_back(std::get<blocks::SnapshotLease>(lease.subject));
    }
    nodes.merge(nodes_of(lease));
  }
  if (!message.snapshots.empty()) {
    for (const NodeId node : nodes) told_[node] = {message.sequence, now};
  }
  std::erase_if(told_, [&](const auto& item) { return now - item.second.at > kLongestTelling; });
  for (const auto& [node, told] : told_) nodes.insert(node);
  if (nodes.empty()) return done();
  if (sequence_ == 0) holder_ = cluster_.scheduler().random();
  message.holder = holder_;

  if (Buffer list = wire::encode_flat(message.snapshots); list != list_) {
    list_ = std::move(list);
    list_number_ = message.sequence;
    have_list_.clear();
  }
  message.list = list_number_;
  ++sequence_;
  const auto one_done = catalog::gather(nodes.size(), [done](const Status&) { done(); });
  std::vector<NodeId> fresh;
  std::vector<NodeId> informed;
  for (const NodeId node : nodes) (have_list_.contains(node) ? informed : fresh).push_back(node);
  const auto shared = std::make_shared<const blocks::Renew>(std::move(message));
  send(shared, fresh, false, timeout, [one_done] { one_done({}); });
  send(shared, informed, true, timeout, [one_done] { one_done({}); });
}

// All get the same bytes, which then cross each link of the tree once.
void Leases::send(const std::shared_ptr<const blocks::Renew>& message,
                  const std::vector<NodeId>& nodes, bool as_repeat, Duration timeout,
                  const Task& one_done) {
  if (nodes.empty()) return;
  blocks::Renew sent = *message;
  sent.is_repeat = as_repeat;
  if (as_repeat) sent.snapshots.clear();
  std::vector<net::Request> requests(nodes.size(), net::request({}, sent));
  for (std::size_t k = 0; k < nodes.size(); ++k) requests[k].to = {.node = nodes[k]};
  const auto take = [=, this](std::size_t position, const Result<Buffer>& reply) {
    const NodeId node = nodes[position];
    if (as_repeat && reply.code() == Code::kNotFound)
      return send(message, {node}, false, timeout, one_done);
    // A node that doesn't answer may be restarting, and then needs the list at once.
    if (!reply.ok()) {
      have_list_.erase(node);
    } else if (message->list == list_number_ && !message->snapshots.empty()) {
      have_list_.insert(node);
    }
    const auto told = told_.find(node);
    if (reply.ok() && told != told_.end() && told->second.sequence < message->sequence)
      told_.erase(told);
    if (const auto& tell = cluster_.options().on_snapshot_taken;
        tell && reply.code() == Code::kSnapshotLost)
      tell(reply.status());
    one_done();
  };
  cluster_.transport().call_each(std::move(requests), {.timeout = timeout}, take);
}

}  // namespace tarn::store
