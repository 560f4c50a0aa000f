#include "placement/model.hpp"

#include <algorithm>
#include <cmath>

namespace tarn::placement {
namespace {

using Kind = Choice::Kind;

// The processor's time for one remote read at each end, and for a shipped call at both together.
constexpr double kMissNs = 40;
constexpr double kServeNs = 10;
constexpr double kMissBytes = 16;
constexpr double kShipNs = 250;
// Likewise to fetch a part of a block, and for each read of it.
constexpr double kPartNs = 400;
constexpr double kPartReadNs = 6;
constexpr std::size_t kCallsSharingAWait = 1000;

constexpr double kCrowded = 1.05;  // A queue counts from this many times the usual one,
constexpr double kDeviations = 2;  // and this much more than chance would add.
constexpr std::uint64_t kDecisionsPerReview = 16;
constexpr double kInDemand = 1.5;       // Times the mean, and more than chance would add.
constexpr double kCopyingBurden = 1.5;  // An owner in demand also has to send copies.
constexpr double kFullLinkNs = 10e6;    // Shorter delays may be only the scheduler's.
constexpr double kMostReuse = 16;
constexpr double kLeastReuse = 0.25;    // A copy may serve the next loop too.
constexpr double kHoldersPerShare = 4;  // For a block that draws as much as a whole node should.
constexpr double kCallsByChance = 2;    // That name a block, and say nothing of those to come.
constexpr double kCopyNs = 50e3;        // The processor's time for a copy, besides its bytes.

// What a nanosecond of a node's time costs the loop. The longest queue decides when the loop ends.
double price_of(double crowding) { return std::max(1.0, crowding * crowding); }

}  // namespace

void Site::note_fetch(const Reach& touched, std::uint64_t elements, std::uint64_t bytes,
                      int missed) {
  reach.add(touched);
  misses.add(missed);
  reads.add(static_cast<double>(elements));
  if (elements == 0) return;
  bytes_per_read.add(static_cast<double>(bytes) / static_cast<double>(elements));
}

Model::Model(const Loop& loop, Links& links, std::uint64_t seed)
    : loop_(loop),
      links_(links),
      random_(seed),
      peers_(number(std::max(loop.self, std::ranges::max(loop.nodes))) + 1) {}

void Model::observe(double progress, double backlog_ns) {
  reuse_ = std::clamp((1 - progress) / (progress + 1e-9), kLeastReuse, kMostReuse);
  backlog_ns_ = backlog_ns;
  miss_ns_ = miss_ns(kCallsSharingAWait);
}

[[gnu::flatten]] Choice Model::choose(Site& site, BlockUse& use, const Call& call) {
  ++use.calls;
  note_demand(call.owner, 1, site.body_ns.value());
  if (loop_.policy.kind == Policy::Kind::kAdaptive) return choose_adaptively(site, use, call);
  const double chance = static_cast<double>(draw() >> 11) * 0x1p-53;
  const bool at_random = loop_.policy.kind == Policy::Kind::kRandom;
  if (at_random && chance < 0.2)
    return settled({Kind::kShipToCopy, holder(call.block_key, below(3, draw() >> 32))}, call);
  if (chance < (at_random ? 0.6 : loop_.policy.shipped) && !call.is_left_over)
    return settled({Kind::kShip, call.owner}, call);
  return settled(best_fetch(site, use, call, 1, 1), call);
}

Choice Model::choose_adaptively(const Site& site, BlockUse& use, const Call& call) {
  const bool is_own = call.owner == loop_.self;
  if (is_own ? !is_in_demand(loop_.self) : call.block_is_here) return {Kind::kHere, loop_.self};

  const double body_ns = site.body_ns.value();
  if (++decisions_ < kDecisionsPerReview * kDecisionsPerReview ||
      decisions_ % kDecisionsPerReview == 0)
    review_queues(body_ns);
  const auto [server, queue] = least_busy_server(use, call);
  const double bytes = static_cast<double>(call.bytes) + site.result_bytes.value();
  const double each_end_ns = (kShipNs + bytes * kCpuNsPerByte) / 2;
  const double plain_ns = body_ns + kShipNs + bytes * peer(server).ns_per_byte;
  const double price = price_of(queue * per_usual_ns_);
  const Priced shipment{Kind::kShip, server, plain_ns + (price - 1) * (body_ns + each_end_ns)};
  const Priced fetch = is_own ? shipment
                              : best_fetch(site, use, call, own_price_,
                                           price_of(queue_ns(call.owner) * per_usual_ns_));
  const Priced best = fetch.ns < shipment.ns ? fetch : shipment;

  add_holder_if_it_pays(use, call, best.ns - plain_ns, price);

  Choice choice = settled(best, call);
  choice.ship_ns = static_cast<float>(shipment.ns);
  choice.fetch_ns = static_cast<float>(fetch.ns);
  return choice;
}

// One more holder would take its share of the calls to come at the plain price. Copies travel side
// by side, so their round trips cost nothing.
void Model::add_holder_if_it_pays(BlockUse& use, const Call& call, double saving_ns, double price) {
  if (saving_ns <= 0 || use.holders == Holding::kRanks) return;
  const double copy_ns = kCopyNs + static_cast<double>(call.block_bytes) * links_.ns_per_byte();
  const double callers = sharers_ * loop_.threads;
  const Peer& owner = peer(call.owner);
  double calls = use.calls - kCallsByChance;
  if (use.holders > 0) {
    // Any one of hundreds of callers can cause a copy, so each asks only for those it is sure of.
    const double share = (use.calls - kDeviations * std::sqrt(use.calls)) * sharers_ / all_.calls;
    if (use.holders > 1 + kHoldersPerShare * share) return;
  } else if (call.blocks > 0 && is_in_demand(call.owner) &&
             2 * kCallsByChance * callers * owner.demand > copy_ns * owner.calls) {
    // For each of so many callers to see the block named again would cost more than a copy. So the
    // owner's demand speaks for its blocks.
    const double owned = static_cast<double>(call.blocks) / static_cast<double>(loop_.nodes.size());
    calls = std::max(calls, owner.calls / std::max(1.0, owned));
  }
  if (saving_ns * calls * reuse_ * callers > copy_ns * (1 + price) * (use.holders + 1))
    ++use.holders;
}

void Model::review_queues(double body_ns) {
  const double call_ns = body_ns * sharers_;  // What one call adds to a queue's estimate.
  const double chance_ns = kDeviations * std::sqrt((all_.work_ns + call_ns) * call_ns);
  per_usual_ns_ =
      1 / (loop_.threads * (kCrowded * all_.work_ns + chance_ns) + links_.least_round_trip_ns());
  own_price_ = price_of(backlog_ns_ * per_usual_ns_);
}

// Of the owner and two of the block's holders.
std::pair<NodeId, double> Model::least_busy_server(const BlockUse& use, const Call& call) {
  std::pair best(call.owner, queue_ns(call.owner));
  if (use.holders == 0) return best;
  if (is_in_demand(call.owner)) best.second *= kCopyingBurden;
  const std::uint32_t first = below(use.holders, draw() >> 32);
  for (const std::uint32_t rank : {first, first > 0 ? first - 1 : use.holders - 1}) {
    const NodeId node = holder(call.block_key, rank);
    const double queue = queue_ns(node);
    if (queue < best.second && node != call.owner) best = {node, queue};
  }
  return best;
}

Model::Priced Model::best_fetch(const Site& site, const BlockUse& use, const Call& call,
                                double own_price, double owner_price) const {
  const double congestion = peer(call.owner).ns_per_byte - kCpuNsPerByte;
  const double body_ns = own_price * site.body_ns.value();
  const double bytes =
      site.reads.value() * site.bytes_per_read.value() + site.misses.value() * kMissBytes;
  const double each_end_ns =
      (kPartNs * std::min(1.0, site.reads.value()) + bytes * kCpuNsPerByte) / 2;
  const double elements_ns = own_price * (each_end_ns + site.reads.value() * kPartReadNs +
                                          site.misses.value() * miss_ns_) +
                             owner_price * each_end_ns + bytes * congestion;
  const double block_ns = copy_ns(call.block_bytes) * (own_price + owner_price) / 2 +
                          static_cast<double>(call.block_bytes) * congestion;
  const double uses = 1 + (use.calls - 1.0) * reuse_ * loop_.threads;
  if (elements_ns * uses < block_ns) return {Kind::kFetch, loop_.self, body_ns + elements_ns};
  return {Kind::kCopy, loop_.self, body_ns + block_ns / uses};
}

// Gives a choice its plainest name.
Choice Model::settled(Priced priced, const Call& call) const {
  if (priced.node != loop_.self)
    return {priced.node == call.owner ? Kind::kShip : Kind::kShipToCopy, priced.node};
  if (call.owner == loop_.self || call.block_is_here) return {Kind::kHere, loop_.self};
  return {priced.kind == Kind::kFetch ? Kind::kFetch : Kind::kCopy, loop_.self};
}

// The other callers probably send a node what this one does, which shows a hot spot before any
// reply can. Calls that run at once leave no queue here, so demand stands in for it.
double Model::queue_ns(NodeId node) const {
  const Peer& known = peer(node);
  if (node == loop_.self)
    return std::max(backlog_ns_, all_.work_ns * loop_.threads * (is_in_demand(node) ? 2 : 1));
  return std::max(known.work_ns * sharers_ * loop_.threads, known.backlog_ns);
}

void Model::note_demand(NodeId owner, double count, double each_ns) {
  if (peer(owner).calls == 0) sharers_ = std::max(sharers_, ++owners_named_);
  for (Peer* known : {&peer(owner), &all_}) {
    known->calls += count;
    known->demand += count * (each_ns + 1);
  }
  if (all_.demand < demand_reviewed_at_) return;
  demand_reviewed_at_ = all_.demand * 1.03;
  const double mean = all_.demand / sharers_;
  const double call = all_.demand / all_.calls;
  most_demand_ = kInDemand * mean + (kDeviations + 1) * std::sqrt((mean + call) * call);
}

bool Model::is_in_demand(NodeId node) const { return peer(node).demand > most_demand_; }

double Model::miss_ns(std::size_t waiting) const {
  return kMissNs + kServeNs + links_.round_trip_ns() / static_cast<double>(waiting + 1);
}

double Model::copy_ns(std::size_t block_bytes) const {
  return links_.least_round_trip_ns() + static_cast<double>(block_bytes) * links_.ns_per_byte();
}

// Holders form a tree by rank. A node asks one of lower rank, or any of the first few if it has
// none.
NodeId Model::copy_source(NodeId owner, std::uint64_t block_key) const {
  if (!is_in_demand(owner)) return owner;
  const std::uint32_t rank = Holding(loop_.nodes, block_key).rank_of(loop_.self);
  if (rank == 0) return owner;
  return holder(block_key, rank < Holding::kRanks ? (rank - 1) / Holding::kBranches
                                                  : number(loop_.self) % (Holding::kBranches + 1));
}

void Model::assign(NodeId node, double work_ns) {
  peer(node).work_ns += work_ns;
  all_.work_ns += work_ns;
}

double Model::assign_reads(NodeId owner, std::size_t count) {
  const double work_ns = static_cast<double>(count) * kServeNs;
  note_demand(owner, static_cast<double>(count), kServeNs);
  assign(owner, work_ns);
  return work_ns;
}

double Model::assign_parts(NodeId owner, std::size_t count, std::size_t bytes) {
  const double work_ns =
      (static_cast<double>(count) * kPartNs + static_cast<double>(bytes) * kCpuNsPerByte) / 2;
  assign(owner, work_ns);
  return work_ns;
}

Model::Exchange Model::sent(NodeId node, double work_ns, std::size_t bytes) {
  if (node == loop_.self) return {{node}, work_ns};
  peer(node).bytes += static_cast<double>(bytes);
  all_.bytes += static_cast<double>(bytes);
  price_link(node);
  return {links_.begin(node), work_ns, bytes};
}

void Model::answered(const Exchange& exchange, const Answer& answer) {
  const NodeId node = exchange.mark.node;
  for (Peer* known : {&peer(node), &all_}) {
    known->work_ns = std::max(0.0, known->work_ns - exchange.work_ns);
    known->bytes -= static_cast<double>(exchange.bytes);
  }
  if (node == loop_.self) return;
  // With nothing under way, no reply will come to say that the backlog has gone.
  peer(node).backlog_ns = peer(node).bytes > 0 ? answer.backlog_ns : 0;
  sharers_ = std::max<double>(sharers_, answer.callers);
  links_.end(exchange.mark, answer.bytes, answer.waited_ns);
  price_link(node);
}

// A link costs nothing until the bytes under way would take it about as long as the work under way
// takes the nodes. Then a byte costs its time on the link, and more if this link holds up more than
// its share. An empty link is therefore always tried again.
void Model::price_link(NodeId node) {
  Peer& known = peer(node);
  const double ns_per_byte = links_.ns_per_byte(node, sharers_);
  const double fullness = std::min(1.0, known.bytes * ns_per_byte / (kFullLinkNs + all_.work_ns));
  const double share = std::max(1 / sharers_, known.bytes / (all_.bytes + 1));
  known.ns_per_byte = std::max(kCpuNsPerByte, ns_per_byte * share * fullness * fullness);
}

std::uint64_t Model::draw() { return mix(++random_); }

}  // namespace tarn::placement
