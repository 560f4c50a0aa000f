#include "placement/balance.hpp"

#include <algorithm>
#include <cmath>
#include <set>

namespace tarn::placement {
namespace {

constexpr int kBisections = 8;
constexpr double kLeastGain = 0.06;         // Of the time left. Estimates are no better than that.
constexpr double kMessageBytes = 32 << 10;  // A copy costs as much as this many more bytes,
constexpr double kTypicalPartBytes = 400;   // and a part this many.

double finish_ns(const Capacity& node) { return std::max(node.busy_ns, node.link_ns); }

void carry(Capacity& node, double bytes) {
  node.busy_ns += bytes * node.cpu_ns_per_byte;
  node.link_ns += bytes * node.ns_per_byte;
}

// One way to run a node's work at another.
struct Relief {
  double once_bytes = 0;
  double each_bytes = 0;
  bool fetches = false;
};

// One attempt to bring every node down to a level.
class Levelling {
 public:
  Levelling(std::span<const Capacity> nodes, std::span<const Work> work, double level_ns)
      : nodes_(nodes.begin(), nodes.end()), work_(work), level_ns_(level_ns) {
    for (std::size_t node = 0; node < nodes_.size(); ++node)
      if (!is_over(node) && nodes_[node].may_take) takers_.emplace(finish_ns(nodes_[node]), node);
  }

  // `order` has the work with the most for each block first.
  bool run(std::span<const std::size_t> order) {
    for (const std::size_t position : order) shed(position);
    return std::ranges::all_of(nodes_, [this](const Capacity& node) {
      return finish_ns(node) <= level_ns_ * (1 + kLeastGain / 4);
    });
  }
  std::vector<Shift> take_shifts() { return std::move(shifts_); }

 private:
  bool is_over(std::size_t node) const { return finish_ns(nodes_[node]) > level_ns_; }

  void shed(std::size_t position) {
    const Work& work = work_[position];
    double left = work.units;
    for (const std::size_t holder : work.holders)
      if (is_over(work.node) && holder != work.node) left -= shift(position, holder, {}, left);
    while (left >= 1 && is_over(work.node) && !takers_.empty()) {
      const std::size_t taker = takers_.begin()->second;
      const double copy_bytes = taker == work.owner ? 0 : work.block_bytes + kMessageBytes;
      const Relief copying{copy_bytes, (work.blocks - 1) * copy_bytes / work.units};
      const Relief fetching{.each_bytes = work.part_bytes.value_or(0) + kTypicalPartBytes,
                            .fetches = true};
      const double units = units_for(work, taker, copying, left);
      const bool fetches =
          work.part_bytes && taker != work.owner &&
          std::max(units, 1.0) * (fetching.each_bytes - copying.each_bytes) < copying.once_bytes;
      const double shifted = shift(position, taker, fetches ? fetching : copying, left);
      if (shifted == 0) return;
      left -= shifted;
    }
  }

  // As many as the giver must lose, and the taker has room for. None unless the giver gains.
  double units_for(const Work& work, std::size_t to, const Relief& way, double left) const {
    Capacity giver = nodes_[work.node];
    Capacity taker = nodes_[to];
    const double own = work.owner == work.node ? 1 : 0;
    carry(giver, own * way.once_bytes);
    carry(taker, way.once_bytes);
    const double relief_ns =
        work.weight * giver.unit_ns - own * way.each_bytes * giver.cpu_ns_per_byte;
    const double link_relief_ns = (work.unit_bytes - own * way.each_bytes) * giver.ns_per_byte;
    const auto to_level = [&](double from_ns, double each_ns) {
      return each_ns > 0 ? (from_ns - level_ns_) / each_ns : 0;
    };
    const double needed =
        std::max(to_level(giver.busy_ns, relief_ns), to_level(giver.link_ns, link_relief_ns));
    const double room = std::min(
        -to_level(taker.busy_ns,
                  work.weight * taker.unit_ns + way.each_bytes * taker.cpu_ns_per_byte),
        -to_level(taker.link_ns, (work.unit_bytes + way.each_bytes + 1e-3) * taker.ns_per_byte));
    const double units = std::min({left, std::ceil(needed), std::floor(room)});
    const double after_ns =
        std::max(giver.busy_ns - units * relief_ns, giver.link_ns - units * link_relief_ns);
    return units > 0 && after_ns < finish_ns(nodes_[work.node]) ? units : 0;
  }

  double shift(std::size_t position, std::size_t to, const Relief& way, double left) {
    const Work& work = work_[position];
    const double units = units_for(work, to, way, left);
    if (units == 0) return 0;
    const double bytes = way.once_bytes + units * way.each_bytes;
    change(work.owner, [&](Capacity& owner) { carry(owner, bytes); });
    const auto add = [&](Capacity& node, double more) {
      node.busy_ns += more * work.weight * node.unit_ns;
      node.link_ns += more * work.unit_bytes * node.ns_per_byte;
    };
    change(work.node, [&](Capacity& giver) { add(giver, -units); });
    change(to, [&](Capacity& taker) {
      carry(taker, bytes);
      add(taker, units);
    });
    shifts_.push_back({position, to, units, way.fetches});
    return units;
  }

  template <class Edit>
  void change(std::size_t node, Edit edit) {
    const bool takes = takers_.erase({finish_ns(nodes_[node]), node}) > 0;
    edit(nodes_[node]);
    if (takes) takers_.emplace(finish_ns(nodes_[node]), node);
  }

  std::vector<Capacity> nodes_;
  const std::span<const Work> work_;
  const double level_ns_;
  std::set<std::pair<double, std::size_t>> takers_;  // Those that began below it, soonest first.
  std::vector<Shift> shifts_;
};

}  // namespace

Balance balance(std::span<const Capacity> nodes, std::span<const Work> work, double least_gain_ns) {
  Balance best;
  double low_ns = nodes.empty() ? 0 : finish_ns(nodes.front());
  for (const Capacity& node : nodes) {
    best.before_ns = std::max(best.before_ns, finish_ns(node));
    low_ns = std::min(low_ns, finish_ns(node));
  }
  best.after_ns = best.before_ns;
  double high_ns = best.before_ns - std::max(least_gain_ns, kLeastGain * best.before_ns);

  std::vector<std::size_t> order;
  for (std::size_t k = 0; k < work.size(); ++k)
    if (finish_ns(nodes[work[k].node]) > low_ns) order.push_back(k);
  std::ranges::stable_sort(order, std::greater(),
                           [&](std::size_t k) { return work[k].units / work[k].blocks; });
  // The first level is the highest that would be worth reaching.
  for (int turn = 0; turn <= kBisections && low_ns < high_ns; ++turn) {
    const double level_ns =
        turn == 0 ? high_ns : std::sqrt(std::max(low_ns, high_ns / 64) * high_ns);
    Levelling levelling(nodes, work, level_ns);
    if (levelling.run(order)) {
      best.shifts = levelling.take_shifts();
      best.after_ns = high_ns = level_ns;
    } else {
      low_ns = level_ns;
    }
  }
  return best;
}

}  // namespace tarn::placement
