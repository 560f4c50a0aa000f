#include "store/catalog/monitor.hpp"

#include "store/catalog/gather.hpp"

namespace tarn::catalog {
namespace {

constexpr net::CallOptions kProbeOptions{.timeout = std::chrono::seconds(5)};

}  // namespace

void Monitor::probe(Probe probe, Task then) {
  const ClusterMap& map = cache_.map();
  probe.version = map.version;
  const net::Request bare = net::request({}, probe);
  probe.map = wire::encode_flat(map);
  const net::Request with_map = net::request({}, probe);
  std::vector<NodeId> nodes;
  std::vector<net::Request> requests;
  for (const Member& member : map.members) {
    nodes.push_back(member.id);
    requests.push_back(contacts_[member.id].version < map.version ? with_map : bare);
    requests.back().to = {.node = member.id};
  }
  astray_.clear();
  is_room_needed_ = false;
  clocks_s_.clear();
  misjudged_.clear();
  const auto one_done = gather(nodes.size(), [then = std::move(then)](const Status&) { then(); });
  transport_.call_each(std::move(requests), kProbeOptions,
                       [this, nodes, one_done](std::size_t position, Result<Buffer> reply) {
                         hear(nodes[position], net::parse<ProbeReply>(std::move(reply)));
                         one_done({});
                       });
}

std::uint32_t Monitor::median_clock_s() const {
  return clocks_s_.empty() ? 0 : *std::next(clocks_s_.begin(), (std::ssize(clocks_s_) - 1) / 2);
}

void Monitor::hear(NodeId node, const Result<ProbeReply>& reply) {
  Contact& contact = contacts_[node];
  // A node that doesn't answer may come back restarted, with the first map.
  contact.version = reply.ok() ? reply->version : 0;
  newest_version_ = std::max(newest_version_, contact.version);
  if (contact.version == cache_.map().version) {
    astray_.insert(reply->astray.begin(), reply->astray.end());
    misjudged_.insert(reply->misjudged.begin(), reply->misjudged.end());
  }
  for (std::set<NodeId>* nodes : {&health_.silent, &health_.slow, &health_.away, &health_.full})
    nodes->erase(node);
  if (reply.ok()) health_.capacities[node] = reply->capacity;
  if (reply.ok()) clocks_s_.insert(reply->now_s);
  if (reply.ok() && reply->needs_room) is_room_needed_ = true;
  if (reply.ok() && reply->is_full) health_.full.insert(node);
  const bool is_silent = !reply.ok() || !reply->can_write;
  if (!is_silent && !transport_.avoids(node)) return contact.unfit_since.reset();
  (is_silent ? health_.silent : health_.slow).insert(node);
  if (!is_silent && !is_faulty_(node)) return contact.unfit_since.reset();
  const Time now = transport_.scheduler().now();
  if (!contact.unfit_since) contact.unfit_since = now;
  if (now - *contact.unfit_since >= repair_after_) health_.away.insert(node);
}

}  // namespace tarn::catalog
