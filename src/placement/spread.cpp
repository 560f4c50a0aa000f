#include "placement/spread.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace tarn::placement {
namespace {

constexpr double kTolerance = 0.05;  // An owner is overloaded from this far above the mean,
constexpr double kDeviations = 3;    // and beyond what chance would add to the sample.
constexpr double kFewestSamples = 3;

class Planner {
 public:
  Planner(std::span<const Demand> demands, std::span<const NodeId> nodes, double copy)
      : nodes_(nodes), copy_(copy), least_(std::max(2 * copy, kFewestSamples)) {
    for (const Demand& demand : demands) {
      load_[demand.owner] += demand.count;
      fair_ += demand.count / static_cast<double>(nodes.size());
    }
  }

  // Takes the hottest blocks off each overloaded owner, and returns them in order of number.
  std::vector<Demand> shed(std::span<const Demand> demands) {
    const double limit = fair_ + std::max(kTolerance * fair_, kDeviations * std::sqrt(fair_));
    std::vector<Demand> hot;
    std::ranges::copy_if(demands, std::back_inserter(hot), [&](const Demand& demand) {
      return demand.count >= least_ && load_[demand.owner] > limit;
    });
    std::ranges::sort(hot, {}, [](const Demand& d) { return std::tuple(-d.count, d.block); });
    std::vector<Demand> moved;
    for (Demand demand : hot) {
      double& load = load_[demand.owner];
      const double excess = load + copy_ - fair_;
      if (excess < least_) continue;
      if (excess < demand.count)
        plan_[demand.block].push_back({demand.owner, demand.count - excess});
      demand.count = std::min(demand.count, excess);
      load += copy_ - demand.count;
      fair_ += 2 * copy_ / static_cast<double>(nodes_.size());
      moved.push_back(demand);
    }
    fair_ += copy_;  // Most nodes share a block with the next.
    std::ranges::sort(moved, {}, &Demand::block);
    return moved;
  }

  void keep(Demand& demand, const std::vector<Share>& earlier) {
    for (const Share& share : earlier)
      if (std::ranges::find(nodes_, share.node) != nodes_.end()) give(demand, share.node, 0);
  }

  // Neighbouring blocks go to one node, as an iteration often reads on into the next.
  void fill(Demand& demand) {
    for (std::size_t tried = 0; demand.count > 0; ++tried) {
      if (tried >= nodes_.size() && tried % nodes_.size() == 0) fair_ += least_;
      give(demand, nodes_[next_], copy_);
      if (demand.count > 0) next_ = (next_ + 1) % nodes_.size();
    }
  }

  Plan take() { return std::move(plan_); }

 private:
  void give(Demand& demand, NodeId node, double copy) {
    const double room = fair_ - load_[node] - copy;
    if (demand.count == 0 || room < least_ / 2) return;
    assign(demand, node, demand.count < room + least_ / 2 ? demand.count : room, copy);
  }

  void assign(Demand& demand, NodeId node, double count, double copy) {
    plan_[demand.block].push_back({node, count});
    load_[node] += count + copy;
    demand.count -= count;
  }

  const std::span<const NodeId> nodes_;
  const double copy_;
  const double least_;  // Less than this is not worth a copy.
  std::map<NodeId, double> load_;
  double fair_ = 0;
  std::size_t next_ = 0;
  Plan plan_;
};

}  // namespace

Plan spread(std::span<const Demand> demands, std::span<const NodeId> nodes, double copy,
            const Plan& earlier) {
  Planner planner(demands, nodes, copy);
  std::vector<Demand> moved = planner.shed(demands);
  for (Demand& demand : moved)
    if (const auto held = earlier.find(demand.block); held != earlier.end())
      planner.keep(demand, held->second);
  for (Demand& demand : moved) planner.fill(demand);
  return planner.take();
}

}  // namespace tarn::placement
