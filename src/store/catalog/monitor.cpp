#include "store/catalog/monitor.hpp"

#include "store/catalog/gather.hpp"

namespace tarn::catalog {
namespace {

constexpr net::CallOptions kProbeOptions{.timeout = std::chrono::seconds(5)};

}  // namespace

void Monitor::probe(Probe probe, Task then) {
  const ClusterMap& map = cache_.map();
  probe.version = map.version;
  if (std::exchange(has_probed_, true)) probe.absences = absences();
  has_news_ = false;
  const net::Request bare = net::request({}, probe);
  probe.map = wire::encode_flat(map);
  const net::Request with_map = net::request({}, probe);
  std::vector<std::pair<NodeId, bool>> nodes;  // With whether each is given the map.
  std::vector<net::Request> requests;
  for (const Member& member : map.members) {
    const std::optional<std::uint64_t> known = contacts_[member.id].version;
    nodes.emplace_back(member.id, known && *known < map.version);
    requests.push_back(nodes.back().second ? with_map : bare);
    requests.back().to = {.node = member.id};
  }
  astray_.clear();
  is_room_needed_ = false;
  misjudged_.clear();
  const auto one_done = gather(nodes.size(), [this, then = std::move(then)](const Status&) {
    count_on();
    then();
  });
  transport_.call_each(
      std::move(requests), kProbeOptions,
      [=, this, version = map.version](std::size_t position, Result<Buffer> bytes) {
        const auto [node, was_given_map] = nodes[position];
        const auto reply = net::parse<ProbeReply>(std::move(bytes));
        if (reply.ok() && reply->version < version && !was_given_map)
          return probe_again(node, with_map, [one_done] { one_done({}); });
        hear(node, reply);
        one_done({});
      });
}

Absences Monitor::absences() const {
  Absences absences;
  for (const auto& [node, contact] : contacts_) {
    if (contact.unfit_since)
      absences.unfit_for[node] = (transport_.scheduler().now() - *contact.unfit_since).count();
  }
  return absences;
}

// The nodes that are unfit now are taken to have been so since an earlier leader found them so.
void Monitor::count_on() {
  if (!inherited_) return;
  const auto& [earlier, heard] = *inherited_;
  for (const auto& [node, span] : earlier.unfit_for) {
    has_news_ = true;
    std::optional<Time>& since = contacts_[node].unfit_since;
    if (!since) continue;
    since = heard - Duration(span);
    if (transport_.scheduler().now() - *since >= repair_after_) health_.away.insert(node);
  }
  inherited_.reset();
}

void Monitor::probe_again(NodeId node, net::Request request, Task then) {
  request.to = {.node = node};
  transport_.call(std::move(request), kProbeOptions,
                  [this, node, then = std::move(then)](Result<Buffer> reply) {
                    hear(node, net::parse<ProbeReply>(std::move(reply)));
                    then();
                  });
}

void Monitor::hear(NodeId node, const Result<ProbeReply>& reply) {
  Contact& contact = contacts_[node];
  contact.version = reply.ok() ? std::optional(reply->version) : std::nullopt;
  const Time now = transport_.scheduler().now();
  if (reply.ok()) {
    proven_version_ = std::max(proven_version_, reply->logged_version);
    newest_version_ = std::max({newest_version_, reply->version, proven_version_});
    const std::optional<Absences>& earlier = reply->absences;
    if (earlier && (!inherited_ || earlier->age < inherited_->first.age))
      inherited_ = {*earlier, now};
  }
  if (contact.version == cache_.map().version) {
    astray_.insert(reply->astray.begin(), reply->astray.end());
    misjudged_.insert(reply->misjudged.begin(), reply->misjudged.end());
  }
  for (std::set<NodeId>* nodes : {&health_.silent, &health_.slow, &health_.away, &health_.full})
    nodes->erase(node);
  if (reply.ok()) health_.capacities[node] = reply->capacity;
  usages_.erase(node);
  if (reply.ok()) usages_[node] = reply->usage;
  if (reply.ok() && reply->needs_room) is_room_needed_ = true;
  if (reply.ok() && reply->is_full) health_.full.insert(node);
  const bool is_silent = !reply.ok() || !reply->can_write;
  const bool is_slow = !is_silent && transport_.avoids(node);
  if (is_silent || is_slow) (is_silent ? health_.silent : health_.slow).insert(node);
  const bool is_unfit = is_silent || (is_slow && is_faulty_(node));
  has_news_ |= is_unfit != contact.unfit_since.has_value();
  if (!is_unfit) return contact.unfit_since.reset();
  if (!contact.unfit_since) contact.unfit_since = now;
  if (now - *contact.unfit_since >= repair_after_) health_.away.insert(node);
}

}  // namespace tarn::catalog
