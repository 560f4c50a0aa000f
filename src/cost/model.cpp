#include "cost/model.hpp"

#include <algorithm>

namespace tarn::cost {
namespace {

constexpr double kMissCpuNs = 60;
constexpr double kShipCpuNs = 300;
constexpr double kMinNsPerByte = 0.3;  // Copies through sockets, however quick the link.
constexpr std::size_t kLatencyBoundBytes = std::size_t{16} << 10;
constexpr std::size_t kBandwidthBoundBytes = std::size_t{256} << 10;
constexpr std::uint64_t kExploreEvery = 4096;
constexpr int kCopiesPerBlock = 3;

std::uint64_t mix(std::uint64_t value) {
  value = (value ^ (value >> 31)) * 0x9e3779b97f4a7c15;
  return (value ^ (value >> 29)) * 0xbf58476d1ce4e5b9;
}

// Every caller picks the same nodes to hold a block's copies, so few copies are made.
NodeId copy_holder(std::span<const NodeId> nodes, std::uint64_t block_key, int copy) {
  return nodes[((mix(block_key * kCopiesPerBlock + copy + 1) >> 32) * nodes.size()) >> 32];
}

}  // namespace

Choice Model::choose(const Loop& loop, Site& site, const Call& call) {
  if (call.owner == self_) return {Choice::Kind::kHere, self_};
  ++site.decisions;
  const Choice ship{Choice::Kind::kShip, call.owner};
  const Choice fetch{call.block_is_here ? Choice::Kind::kHere : Choice::Kind::kFetch, self_};
  switch (loop.policy.kind) {
    case Policy::Kind::kFraction:
      return random_fraction() < loop.policy.shipped ? ship : fetch;
    case Policy::Kind::kRandom: {
      const double draw = random_fraction();
      const NodeId holder = copy_holder(loop.nodes, call.block_key, 0);
      if (draw < 0.2 && holder != self_) return {Choice::Kind::kShipToCopy, holder};
      return draw < 0.6 ? ship : fetch;
    }
    default:
      return call.block_is_here || site.decisions % kExploreEvery == 1
                 ? fetch
                 : choose_adaptively(loop, site, call);
  }
}

Choice Model::choose_adaptively(const Loop& loop, const Site& site, const Call& call) {
  const Choice shipment = best_shipment(loop, site, call);
  if (shipment.node == self_) return shipment;

  // A call sent to a node with twice the usual queue delays the loop by its whole body.
  const double usual_ns = typical_.load_ns * loop.callers / static_cast<double>(loop.nodes.size());
  const double crowding =
      queue_ns(loop, shipment.node) / (usual_ns + typical_.round_trip_ns.value()) - 1;
  const double bytes = static_cast<double>(call.bytes) + site.result_bytes.value();
  const double ship_ns = kShipCpuNs + bytes * peer(shipment.node).ns_per_byte.value() +
                         site.body_ns.value() * std::max(0.0, crowding);
  // A block that has been named n times will probably be named as often again.
  const double fetch_ns =
      std::min(site.misses.value() * kMissCpuNs, copy_ns(call.block_bytes) / call.block_calls);
  return fetch_ns < ship_ns ? Choice{Choice::Kind::kFetch, self_} : shipment;
}

Choice Model::best_shipment(const Loop& loop, const Site& site, const Call& call) {
  Choice best{Choice::Kind::kShip, call.owner};
  const double copy = copy_ns(call.block_bytes);
  const double block_work_ns = site.body_ns.value() * call.block_calls * loop.callers;
  double best_ns = queue_ns(loop, call.owner);
  for (int k = 0; k < kCopiesPerBlock && block_work_ns > copy * (2 << (2 * k)); ++k) {
    const NodeId holder = copy_holder(loop.nodes, call.block_key, k);
    const double finish_ns = queue_ns(loop, holder) + 2 * copy;
    if (finish_ns >= best_ns) continue;
    best = {Choice::Kind::kShipToCopy, holder};
    best_ns = finish_ns;
  }
  return best;
}

// The other callers probably send a node what this one does, which shows a hot spot before any
// reply can.
double Model::queue_ns(const Loop& loop, NodeId node) {
  if (node == self_)
    return typical_.load_ns * loop.callers / static_cast<double>(loop.nodes.size());
  const Peer& known = peer(node);
  return std::max(known.load_ns * loop.callers, known.load_ns > 0 ? known.backlog_ns : 0);
}

double Model::miss_ns(std::size_t waiting) const {
  return kMissCpuNs + typical_.round_trip_ns.value() / static_cast<double>(waiting + 1);
}

double Model::copy_ns(std::size_t block_bytes) const {
  return typical_.round_trip_ns.value() +
         static_cast<double>(block_bytes) * typical_.ns_per_byte.value();
}

NodeId Model::copy_source(const Loop& loop, NodeId owner, std::uint64_t block_key) const {
  const double load_ns = number(owner) < peers_.size() ? peers_[number(owner)].load_ns : 0;
  const bool in_demand = load_ns * static_cast<double>(loop.nodes.size()) > 2 * typical_.load_ns &&
                         load_ns > typical_.round_trip_ns.value();
  const NodeId holder = copy_holder(loop.nodes, block_key, 0);
  return in_demand && holder != self_ ? holder : owner;
}

void Model::add_load(NodeId node, double ns) {
  double& load_ns = peer(node).load_ns;
  load_ns = std::max(0.0, load_ns + ns);
  typical_.load_ns = std::max(0.0, typical_.load_ns + ns);
}

// Waiting in queues only ever lengthens an exchange, so a long one counts for little.
void Model::measured_exchange(NodeId node, std::size_t bytes, double waited_ns) {
  for (Peer* known : {&peer(node), &typical_}) {
    if (bytes <= kLatencyBoundBytes) {
      known->round_trip_ns.add(std::min(waited_ns, 1.5 * known->round_trip_ns.value()));
    } else if (bytes >= kBandwidthBoundBytes) {
      const double ns_per_byte =
          (waited_ns - known->round_trip_ns.value()) / static_cast<double>(bytes);
      known->ns_per_byte.add(
          std::clamp(ns_per_byte, kMinNsPerByte, 1.1 * known->ns_per_byte.value()));
    }
  }
}

Model::Peer& Model::peer(NodeId node) {
  if (number(node) >= peers_.size()) peers_.resize(number(node) + 1);
  return peers_[number(node)];
}

double Model::random_fraction() { return static_cast<double>(mix(++random_) >> 11) * 0x1p-53; }

}  // namespace tarn::cost
