#include "placement/lot_board.hpp"

#include <algorithm>
#include <limits>

#include "base/check.hpp"

namespace tarn::placement {
namespace {

// A home has its lots' blocks in memory, so it helps a neighbour only if that is this far behind.
constexpr std::size_t kLeadOverNeighbour = 3;
// Two slow workers may come to hold one lot.
constexpr std::size_t kMostTriesAtOnce = 3;

}  // namespace

LotBoard::LotBoard(std::vector<Place> places, std::vector<LotRecord>& records) : records_(records) {
  TARN_CHECK(places.size() == records.size());
  for (Place& place : places) {
    const auto lot = static_cast<std::uint32_t>(lots_.size());
    for (const NodeId replica : place.replicas) {
      std::vector<NodeId>& known = workers_[replica].neighbours;
      if (replica != place.home && std::ranges::count(known, place.home) == 0)
        known.push_back(place.home);
    }
    Worker& home = workers_[place.home];
    if (!is_accepted(lot)) {
      home.queue.push_back(lot);
      left_ = ++waiting_;
    }
    lots_.push_back({std::move(place)});
  }
}

void LotBoard::join(NodeId node, Orders& orders) {
  workers_[node].has_joined = true;
  serve(node, orders);
}

void LotBoard::lose(NodeId node, Orders& orders) {
  Worker& worker = workers_[node];
  worker.has_joined = false;
  for (const Held& held : std::exchange(worker.held, {})) drop(node, held.lot_try);
  serve_all(orders);
}

bool LotBoard::finish(NodeId node, LotTry lot_try, bool has_receipt, Orders& orders) {
  if (std::erase_if(workers_[node].held, [&](Held held) { return held.lot_try == lot_try; }) == 0)
    return false;
  const bool counts = has_receipt && !is_accepted(lot_try.lot);
  if (counts) {
    records_[lot_try.lot].accepted = lot_try.number;
    --left_;
  }
  drop(node, lot_try);
  if (counts) {
    for (const Order& loser : lots_[lot_try.lot].running)
      orders.push_back({loser.node, loser.lot_try, true});
  }
  is_accepted(lot_try.lot) ? serve(node, orders) : serve_all(orders);
  return counts;
}

void LotBoard::drop(NodeId node, LotTry lot_try) {
  Lot& lot = lots_[lot_try.lot];
  const auto found = std::ranges::find(lot.running, lot_try, &Order::lot_try);
  TARN_CHECK(found != lot.running.end() && found->node == node);
  lot.running.erase(found);
  if (is_accepted(lot_try.lot)) return;
  is_hopeless_ |= ++lot.losses >= kMostLosses;
  if (!lot.running.empty()) return;
  workers_[lot.place.home].queue.push_back(lot_try.lot);
  ++waiting_;
}

void LotBoard::serve_all(Orders& orders) {
  for (const auto& [node, worker] : workers_) serve(node, orders);
}

void LotBoard::serve(NodeId node, Orders& orders) {
  Worker& worker = workers_[node];
  while (worker.has_joined && worker.held.size() < kOrdersAtOnce && left_ > 0 && !is_hopeless_) {
    std::optional<std::uint32_t> lot = take_waiting(node);
    if (!lot && worker.held.empty()) lot = choose_to_repeat();
    if (!lot) return;
    LotRecord& record = records_[*lot];
    is_hopeless_ = record.tries == std::numeric_limits<std::uint8_t>::max();
    if (is_hopeless_) return;
    const Order order{node, {*lot, record.tries++}};
    worker.held.push_back({order.lot_try, ++orders_});
    lots_[*lot].running.push_back(order);
    orders.push_back(order);
  }
}

// A home works from the front of its queue and helpers from the back, so each keeps to a region.
std::optional<std::uint32_t> LotBoard::take_waiting(NodeId node) {
  if (waiting_ == 0) return std::nullopt;
  Worker& worker = workers_[node];
  std::deque<std::uint32_t>* best = &worker.queue;
  std::size_t longest = best->empty() ? 0 : best->size() + kLeadOverNeighbour;
  const auto consider = [&](std::deque<std::uint32_t>& queue) {
    if (queue.size() <= longest) return;
    best = &queue;
    longest = queue.size();
  };
  for (const NodeId neighbour : worker.neighbours) consider(workers_[neighbour].queue);
  if (longest == 0)
    for (auto& [other, state] : workers_) consider(state.queue);
  --waiting_;
  const bool is_own = best == &worker.queue;
  const std::uint32_t lot = is_own ? best->front() : best->back();
  is_own ? best->pop_front() : best->pop_back();
  return lot;
}

// The lot that is likely to end last: the newest of the worker that has owed an answer for longest.
std::optional<std::uint32_t> LotBoard::choose_to_repeat() const {
  std::optional<std::uint32_t> best;
  std::pair best_rank{kMostTriesAtOnce, std::uint64_t{0}};
  for (const auto& [node, worker] : workers_) {
    for (const Held& held : worker.held) {
      const std::uint32_t lot = held.lot_try.lot;
      const std::pair rank{lots_[lot].running.size(), worker.held.front().ordered_at};
      if (is_accepted(lot) || rank > best_rank) continue;
      best = lot;
      best_rank = rank;
    }
  }
  return best;
}

}  // namespace tarn::placement
