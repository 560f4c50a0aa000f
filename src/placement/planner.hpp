// Steers one loop: it answers each load report of the workers with a plan, until the loop has
// ended.
//
// It touches no clock or socket. docs/cost-model.md gives the reasoning.
#pragma once

#include <optional>
#include <random>
#include <set>
#include <span>

#include "placement/balance.hpp"
#include "placement/load_report.hpp"
#include "placement/policy.hpp"

namespace tarn::placement {

// The nodes that were given a copy of a block, by slot and block. It outlasts loops.
using Holders = std::map<std::pair<std::uint32_t, std::uint32_t>, std::set<NodeId>>;
// For an array that has been written.
void forget(Holders& holders, std::uint32_t slot);

// What the plans of a loop did, and what they expected of it.
struct Decisions {
  std::uint64_t waves = 0;
  std::uint64_t sweeps = 0;
  std::uint64_t copies = 0;
  double unbalanced_ns = 0;  // The longest time left, of the plans that shifted work,
  double balanced_ns = 0;    // and what that plan meant to bring it down to.
  TARN_FIELDS(waves, sweeps, copies, unbalanced_ns, balanced_ns)

  void add(const Decisions& other);
};

class Planner {
 public:
  struct BalancedLoop {
    Policy policy;
    std::vector<NodeId> nodes;  // In order.
  };

  // How long workers that are busy wait before they give their first load report.
  static std::int64_t first_budget_ns(const Policy& policy, std::size_t nodes);

  Planner(BalancedLoop loop, Holders& holders, std::uint64_t seed);

  // Nothing once every iteration has ended. `taken_ns` is how long the load report took to gather.
  std::optional<Plan> answer(const LoadReport& load_report, double taken_ns);
  // Takes back the leave to sweep that the last plan gave, as others of its convoy aren't ready.
  void put_off_sweep(Plan& plan);

  const Decisions& decisions() const { return decisions_; }

 private:
  using Loads = std::vector<WorkerLoad>;  // One for each node.

  std::optional<std::size_t> position_of(NodeId node) const;
  Loads loads_in(const LoadReport& load_report) const;
  bool may_shift(const BlockRef& block) const;
  std::vector<Capacity> capacities(const Loads& loads, bool calls) const;
  std::optional<Work> work_for(const BlockRef& block, const Demand& demand, NodeId node,
                               const Loads& loads) const;
  std::vector<Shift> choose(std::span<const Capacity> nodes, std::span<const Work> work,
                            double least_gain_ns);
  Transfer transfer_for(const BlockRef& block, const Work& work, const Shift& shift);

  bool is_chance_find(const BlockRef& block, const Demand& demand) const;
  bool has_outgrown_routes();
  void add_routes(Plan& plan, const Loads& loads);
  std::vector<Transfer> moves(const Loads& loads);
  std::vector<Transfer> loans(const Loads& loads);
  std::uint8_t passes_for(const Loads& loads) const;
  double budget_ns(const Loads& loads) const;

  BalancedLoop loop_;
  Holders& holders_;
  std::minstd_rand random_;
  Decisions decisions_;
  Demands forecast_;
  std::map<NodeId, double> routed_;  // Each owner's part of it, when the routes were chosen.
  std::optional<std::uint64_t> delivered_ = 0;  // By all workers, as of the last load report.
  double overhead_ns_ = 0;                      // Of a wave.
  double age_ns_ = 0;
  std::uint8_t passes_ = 0;  // The most that it has allowed since all were last quiet.
};

}  // namespace tarn::placement
