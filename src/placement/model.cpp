#include "placement/model.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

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

// What a call's request and a part's take, besides the arguments.
constexpr double kShipBytes = 28;
constexpr double kPartBytes = 36;
constexpr double kCopyNs = 50e3;  // The processor's time for a copy, besides its bytes.
// Until a link has been timed it is taken to be slow, as a wrong guess then costs least.
constexpr double kUntimedNsPerByte = 32;

constexpr std::uint64_t kDecisionsPerReview = 64;
constexpr double kHorizonNs = 200e6;     // Loads fade over about this much work,
constexpr double kCopiesPerHorizon = 4;  // or over this many copies if those take longer.
constexpr double kHot = 1.2;             // Times the mean demand,
constexpr double kDeviations = 4;        // and this much more than chance would add.
constexpr double kLeastRisk = 1.03;

constexpr double kLongQueue = 2;    // Times the mean of all nodes.
constexpr double kJitterNs = 10e6;  // A shorter wait may be only the scheduler's.
// A queue is only a part of the horizon, and a slow link's account is low, so its delay counts
// more.
constexpr double kLoadPerDelay = 4;
constexpr double kQueueNs = 60e6;  // What a thread keeps under way,
constexpr double kFewestCallsPerNode = 4;
constexpr double kUnevenQueues = 2;  // and how much longer one node's queue may be.

constexpr std::uint32_t kCallsPerCopyReview = 8;  // That name a block.
constexpr double kMostReuse = 32;
constexpr double kLeastSaving = 0.05;   // Of a call's price. Estimates are no better than that.
constexpr double kCopiesPerKnown = 2;   // Other callers give holders to other blocks.
constexpr double kHoldersPerShare = 4;  // For a block that draws as much as a whole node should.

bool is_due_for_review(const BlockUse& use) {
  return use.calls < kCallsPerCopyReview || use.calls % kCallsPerCopyReview == 0;
}

// What a count would surely have come to in another run.
double at_least(double count) { return count - 1.5 * std::sqrt(count); }

}  // namespace

void Site::note_fetch(const CallReach& touched, std::uint64_t elements, std::uint64_t bytes,
                      int missed) {
  reach.add(touched);
  misses.add(missed);
  reads.add(static_cast<double>(elements));
  if (elements == 0) return;
  bytes_per_read.add(static_cast<double>(bytes) / static_cast<double>(elements));
}

Model::Model(const PricedLoop& loop, Links& links, std::uint64_t seed)
    : loop_(loop),
      links_(links),
      random_(seed),
      peers_(number(std::max(loop.self, std::ranges::max(loop.nodes))) + 1),
      utilisation_(peers_.size()),
      busiest_(loop.self) {
  observe(0.5, 0);
}

void Model::observe(double progress, double backlog_ns) {
  reuse_ = std::min((1 - progress) / (progress + 1e-9), kMostReuse);
  peer(loop_.self).backlog_ns = backlog_ns / loop_.threads;
  miss_ns_ = miss_ns(kCallsSharingAWait);
  ns_per_byte_ = links_.is_timed() ? links_.ns_per_byte() : kUntimedNsPerByte;
}

[[gnu::flatten]] Choice Model::choose(Site& site, BlockUse& use, const PricedCall& call) {
  ++use.calls;
  if (call.block_is_here) use.is_copied = false;  // If it leaves memory, it is priced afresh.
  if (call.owner != loop_.self) note_demand(call.owner, 1, site.body_ns.value());
  if (decisions_++ % kDecisionsPerReview == 0 || utilisation_.has_changed()) review(call);
  const Option option = loop_.policy.kind == Policy::Kind::kAdaptive ? cheapest(site, use, call)
                                                                     : by_policy(site, use, call);
  charge(option, site, call);
  return option.choice;
}

Model::Option Model::by_policy(const Site& site, BlockUse& use, const PricedCall& call) {
  const double chance = static_cast<double>(draw() >> 11) * 0x1p-53;
  const bool at_random = loop_.policy.kind == Policy::Kind::kRandom;
  if (at_random && chance < 0.2)
    return ship_to(holder(call.block_key, below(3, draw() >> 32)), site, use, call);
  if (chance < (at_random ? 0.6 : loop_.policy.shipped) && !call.is_left_over)
    return ship_to(call.owner, site, use, call);
  if (is_at_hand(use, call)) return run_here(site, call);
  const Way fetch = fetching(site);
  return copy_if_it_pays(site, use, call, price_at_owner(fetch, call.owner))
             ? run_here(site, call)
             : Option{{Kind::kFetch, loop_.self}, fetch};
}

// A node's calls on its own blocks are no more than its share of the loop, so they always stay.
Model::Option Model::cheapest(const Site& site, BlockUse& use, const PricedCall& call) {
  if (is_at_hand(use, call)) return run_here(site, call);
  const Way ship = shipping(site, call);
  const Way fetch = fetching(site);
  const auto [server, ship_ns] = best_server(ship, use, call);
  const double fetch_ns = price_at_owner(fetch, call.owner);
  const double best_ns = std::min(ship_ns, fetch_ns);
  if (copy_if_it_pays(site, use, call, best_ns)) return run_here(site, call);
  add_holder_if_it_pays(ship, use, call, best_ns);

  Option option = fetch_ns < ship_ns ? Option{{Kind::kFetch, loop_.self}, fetch}
                                     : ship_to(server, site, use, call);
  option.choice.reasons = {static_cast<float>(ship.ns()), static_cast<float>(fetch.ns()),
                           utilisation_.is_hot(call.owner), is_link_bound_};
  return option;
}

bool Model::is_at_hand(const BlockUse& use, const PricedCall& call) const {
  return call.owner == loop_.self || call.block_is_here || use.is_copied;
}

Model::Option Model::run_here(const Site& site, const PricedCall& call) const {
  const Kind kind = call.owner == loop_.self || call.block_is_here ? Kind::kHere : Kind::kCopy;
  return {{kind, loop_.self}, {.near = {.cpu = site.body_ns.value()}}};
}

Model::Option Model::ship_to(NodeId node, const Site& site, BlockUse& use,
                             const PricedCall& call) const {
  if (node != loop_.self)
    return {{node == call.owner ? Kind::kShip : Kind::kShipToCopy, node}, shipping(site, call)};
  use.is_copied = true;
  return run_here(site, call);
}

// Each end has half of the processors' time.
Model::Way Model::exchanging(double cpu_ns, double sent_bytes, double received_bytes) const {
  const double each_ns = (cpu_ns + (sent_bytes + received_bytes) * kCpuNsPerByte) / 2;
  const double sent_ns = sent_bytes * ns_per_byte_;
  const double received_ns = received_bytes * ns_per_byte_;
  return {{each_ns, received_ns, sent_ns}, {each_ns, sent_ns, received_ns}};
}

Model::Way Model::shipping(const Site& site, const PricedCall& call) const {
  Way way =
      exchanging(kShipNs, kShipBytes + static_cast<double>(call.bytes), site.result_bytes.value());
  way.far.cpu += site.body_ns.value();
  return way;
}

Model::Way Model::fetching(const Site& site) const {
  const double reads = site.reads.value();
  const double parts = std::min(1.0, reads);
  const double miss_bytes = site.misses.value() * kMissBytes / 2;
  Way way = exchanging(parts * kPartNs, parts * kPartBytes + miss_bytes,
                       reads * site.bytes_per_read.value() + miss_bytes);
  way.near.cpu += site.body_ns.value() + reads * kPartReadNs + site.misses.value() * miss_ns_;
  return way;
}

Model::Way Model::copying(const PricedCall& call) const {
  return exchanging(kCopyNs, 0, static_cast<double>(call.block_bytes));
}

// Where all callers converge on a node, even one call from each may be enough to change its prices.
double Model::price_at(const Way& way, Resources load) const {
  return way.at(own_prices_,
                with_risk(utilisation_.prices(load + way.far * (utilisation_.callers() / 2))));
}

double Model::price_at_owner(const Way& way, NodeId owner) const {
  if (utilisation_.is_hot(owner) || excess_at(owner).largest() > 0)
    return price_at(way, load_of(owner));
  return way.at(own_prices_, ordinary_prices_);
}

// Of the owner and two of the block's holders.
std::pair<NodeId, double> Model::best_server(const Way& ship, const BlockUse& use,
                                             const PricedCall& call) {
  std::pair best(call.owner, price_at_owner(ship, call.owner));
  if (use.holders == 0) return best;
  const std::uint32_t first = below(use.holders, draw() >> 32);
  for (std::uint32_t k = 0; k < std::min<std::uint32_t>(2, use.holders); ++k) {
    const NodeId node = holder(call.block_key, first >= k ? first - k : use.holders - 1);
    const double ns = price_at(ship, load_of(node) + utilisation_.as_holder(node));
    if (ns < best.second) best = {node, ns};
  }
  return best;
}

// A copy is too large to be priced at the margin, so its prices are those that it would bring
// about. Even an idle link is not free, as calls wait for the copy, and behind it.
double Model::price_of_copy(const Way& copy, Resources taker, Resources giver) const {
  return std::max(
      copy.at(utilisation_.prices(taker + copy.near), utilisation_.prices(giver + copy.far)),
      copy.far.out * utilisation_.price(giver.largest()));
}

// A hot owner's block is passed on by those who copy it, while any other's is sent to each.
bool Model::copy_if_it_pays(const Site& site, BlockUse& use, const PricedCall& call,
                            double best_ns) {
  if (!is_due_for_review(use)) return false;
  const double saving_ns = best_ns * (1 - kLeastSaving) - site.body_ns.value() * own_prices_.cpu;
  const Way copy = copying(call);
  // Most blocks fail the first and quicker test.
  if (saving_ns * (1 + reuse_ * use.calls * loop_.threads) <= copy.near.at(own_prices_) ||
      saving_ns * (1 + calls_to_come(use, call) * loop_.threads) <=
          price_of_copy(copy, load_of(loop_.self), load_of(call.owner)))
    return false;
  utilisation_.charge_caller(copy.near);
  if (utilisation_.is_hot(call.owner)) {
    utilisation_.charge_caller(copy.far);
    if (use.holders == 0) utilisation_.charge_owner(call.owner, copy.far * per_caller_);
  } else {
    utilisation_.charge_owner(call.owner, copy.far);
  }
  return use.is_copied = true;
}

// From this thread. Among hundreds of nodes a caller names even a hot block seldom, so the owner's
// other blocks speak for it, as far as its own count allows.
double Model::calls_to_come(const BlockUse& use, const PricedCall& call) const {
  const double earlier = use.calls - 1;
  const double usual = call.blocks == 0 ? 0
                                        : at_least(peer(call.owner).calls) *
                                              static_cast<double>(loop_.nodes.size()) /
                                              static_cast<double>(call.blocks);
  return reuse_ * std::max({0.0, at_least(earlier), std::min(usual, earlier + 1)});
}

// One more holder would take its share of all callers' calls to come, at an ordinary node's prices.
void Model::add_holder_if_it_pays(const Way& ship, BlockUse& use, const PricedCall& call,
                                  double best_ns) {
  const double worth_ns = best_ns * (1 - kLeastSaving);
  if (!is_due_for_review(use) || use.holders == Holding::kRanks ||
      worth_ns <= ship.at(own_prices_, ordinary_prices_))
    return;
  const double callers = utilisation_.callers();
  // Any one of hundreds of callers can cause a copy, so each asks only for those it is sure of.
  if (use.holders > 0 &&
      (use.holders - 1) * all_.calls > kHoldersPerShare * at_least(use.calls - 1) * callers)
    return;

  const NodeId taker = holder(call.block_key, use.holders);
  const NodeId giver = use.holders == 0
                           ? call.owner
                           : holder(call.block_key, (use.holders - 1) / Holding::kBranches);
  const Resources ordinary = utilisation_.ordinary_load();
  const double saving_ns = worth_ns - price_at(ship, ordinary);
  const Way copy = copying(call);
  if (saving_ns * calls_to_come(use, call) * callers * loop_.threads <=
      (use.holders + 1) *
          price_of_copy(copy, ordinary, load_of(giver) + utilisation_.as_holder(giver)))
    return;
  ++use.holders;
  if (taker == call.owner) return;
  utilisation_.charge_holder(taker, copy.near * per_caller_);
  const Resources given = copy.far * (kCopiesPerKnown * per_caller_);
  giver == call.owner ? utilisation_.charge_owner(giver, given)
                      : utilisation_.charge_holder(giver, given);
}

void Model::charge(const Option& option, const Site& site, const PricedCall& call) {
  const auto& [near, far] = option.way;
  utilisation_.charge_caller(near);
  option.choice.kind == Kind::kShipToCopy ? utilisation_.charge_holder(option.choice.node, far)
                                          : utilisation_.charge_owner(call.owner, far);
  // A hot owner makes such calls too, but simply runs them.
  if (utilisation_.is_hot(call.owner))
    utilisation_.charge_owner(call.owner,
                              (Resources{.cpu = site.body_ns.value()} + near * -1) * per_caller_);
}

void Model::review(const PricedCall& call) {
  per_caller_ = 1 / utilisation_.callers();
  longest_backlog_ns_ = kLongQueue * all_.backlog_ns * per_caller_ + kJitterNs;
  longest_delay_ns_ = kLongQueue * all_.delay_ns * per_caller_ + kJitterNs;
  // Work that stays is sure to be even, while an owner may yet prove hot.
  risk_ = kLeastRisk + 1 / (2 + all_.calls * per_caller_);
  utilisation_.review(call.owner, std::max(kHorizonNs, kCopiesPerHorizon * copying(call).far.out));
  own_prices_ = utilisation_.prices(load_of(loop_.self));
  ordinary_prices_ = with_risk(utilisation_.prices(utilisation_.ordinary_load()));
  const Resources own = load_of(loop_.self);
  const Resources owner = load_of(call.owner);
  is_link_bound_ = std::max(own.largest(), owner.largest()) > std::max(own.cpu, owner.cpu);
}

// The accounts know nothing of a slow node or another program. Those show as unusual queues. With
// nothing under way no reply will come to say that they have gone, so the node is tried again.
Resources Model::excess_at(NodeId node) const {
  const Peer& known = peer(node);
  if (known.bytes <= 0 && node != loop_.self) return {};
  const double delay_ns = kLoadPerDelay * std::max(0.0, known.delay_ns - longest_delay_ns_);
  return {std::max(0.0, known.backlog_ns - longest_backlog_ns_), delay_ns, delay_ns};
}

void Model::note_demand(NodeId owner, double count, double each_ns) {
  if (peer(owner).calls == 0) utilisation_.expect_callers(++owners_named_);
  for (Peer* known : {&peer(owner), &all_}) {
    known->calls += count;
    known->demand += count * (each_ns + 1);
  }
  if (all_.demand >= demand_reviewed_at_) {
    demand_reviewed_at_ = all_.demand * 1.03;
    const double mean = all_.demand / utilisation_.callers();
    const double call = all_.demand / all_.calls;
    // The square root of a count has a deviation of a half, even if the count is small.
    const double root = std::sqrt(kHot * mean) + kDeviations / 2 * std::sqrt(call);
    most_demand_ = root * root;
  }
  utilisation_.set_hot(owner, peer(owner).demand > most_demand_);
}

double Model::miss_ns(std::size_t waiting) const {
  return kMissNs + kServeNs + links_.round_trip_ns() / static_cast<double>(waiting + 1);
}

double Model::copy_ns(std::size_t block_bytes) const {
  return links_.least_round_trip_ns() + static_cast<double>(block_bytes) * links_.ns_per_byte();
}

// Holders form a tree by rank. A node asks one of lower rank, or any of the first few if it has
// none.
NodeId Model::copy_source(NodeId owner, std::uint64_t block_key) const {
  if (!utilisation_.is_hot(owner)) return owner;
  const std::uint32_t rank = Holding(loop_.nodes, block_key).rank_of(loop_.self);
  if (rank == 0) return owner;
  return holder(block_key, rank < Holding::kRanks ? (rank - 1) / Holding::kBranches
                                                  : number(loop_.self) % (Holding::kBranches + 1));
}

void Model::assign(NodeId node, double work_ns) {
  peer(node).work_ns += work_ns;
  all_.work_ns += work_ns;
  if (peer(node).work_ns > peer(busiest_).work_ns) busiest_ = node;
}

// Calls are placed on older facts the longer that queues are, and the loop's end is more ragged.
// But every node needs a few, however long they take.
bool Model::has_enough_under_way(const Site& site) const {
  const double least_ns = kFewestCallsPerNode * site.body_ns.value();
  const double callers = utilisation_.callers();
  const auto nodes = static_cast<double>(loop_.nodes.size());
  return all_.work_ns > std::max(kQueueNs, least_ns * nodes) ||
         peer(busiest_).work_ns > std::max(kQueueNs / callers, least_ns) * kUnevenQueues ||
         all_.bytes * ns_per_byte_ > kQueueNs;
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

Model::RoundTrip Model::sent(NodeId node, double work_ns, std::size_t bytes) {
  if (node == loop_.self) return {{node}, work_ns};
  peer(node).bytes += static_cast<double>(bytes);
  all_.bytes += static_cast<double>(bytes);
  return {links_.begin(node), work_ns, bytes};
}

void Model::answered(const RoundTrip& exchange, const Answer& answer) {
  const NodeId node = exchange.mark.node;
  for (Peer* known : {&peer(node), &all_}) {
    known->work_ns = std::max(0.0, known->work_ns - exchange.work_ns);
    known->bytes -= static_cast<double>(exchange.bytes);
  }
  if (node == loop_.self) return;
  Peer& known = peer(node);
  const double backlog_ns = answer.backlog_ns / loop_.threads;
  all_.backlog_ns += backlog_ns - std::exchange(known.backlog_ns, backlog_ns);
  all_.delay_ns += answer.waited_ns - std::exchange(known.delay_ns, answer.waited_ns);
  utilisation_.expect_callers(answer.callers);
  links_.end(exchange.mark, answer.bytes, answer.waited_ns);
}

std::uint64_t Model::draw() { return mix(++random_); }

}  // namespace tarn::placement
