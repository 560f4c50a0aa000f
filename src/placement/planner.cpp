#include "placement/planner.hpp"

#include <algorithm>
#include <cmath>

#include "placement/links.hpp"

namespace tarn::placement {
namespace {

// Until the first has been timed.
constexpr double kReadRecordNs = 50;
constexpr double kCallRecordNs = 2000;
constexpr double kRecordBytes = 12;

constexpr double kLeastLentIterationNs = 150;  // A lighter one costs as much to move as to run.
constexpr double kLeastLentNsPerByte = 4;      // To read, decode and send the blocks that it needs.
constexpr double kLoanPenalty = 1.2;           // A borrower must fetch what the lender had.
// A loan is a list of pieces, which must stay small however long the loop. So it leaves the
// borrower at most this many iterations, which last until the next load report.
constexpr double kMostLeftAfterLoan = 1 << 25;
constexpr double kLeastRouteGainNs = 1e6;
constexpr double kGrowthWorthRoutes = 0.5;  // Of any owner's demand.
constexpr double kLeastMoveGainNs = 2e6;
constexpr double kLeastLoanGainNs = 10e6;

// A block that a thin sample has met less often than this is probably no hotter than its
// neighbours.
constexpr float kTellingSamples = 3.5;
constexpr float kThinSample = 8;  // One iteration in so many, or fewer.
constexpr double kTellingDeviations = 4;

// A shorter loop would lose more by extra reads of the disk than it can by waiting.
constexpr double kLeastAgeToGoRoundNs = 400e6;
// A straggler's trickle of records must not keep all other disks busy for as long as it lasts.
constexpr std::uint8_t kMostPasses = 3;

constexpr double kLeastBudgetNs = 4e6;
constexpr double kMostBudgetNs = 250e6;
constexpr double kBudgetPerOverhead = 6;
// While records are about, some workers may wait for a plan, or space their rounds by a stale one.
constexpr double kMostShippingBudgetNs = 125e6;
// Measurements of like nodes differ by less, so the usual one is the better estimate.
constexpr double kTellingRatio = 1.5;

// Of those that have been measured.
template <class Field>
double median_of(std::span<const WorkerLoad> loads, Field field, double prior) {
  std::vector<double> values;
  for (const WorkerLoad& load : loads)
    if (load.*field > 0) values.push_back(load.*field);
  if (values.empty()) return prior;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

double own_or_usual(double own, double usual) { return own > kTellingRatio * usual ? own : usual; }

double ns_left(const WorkerLoad& load) {
  return static_cast<double>(load.iterations_left) * (load.iteration_ns + load.opening_ns) +
         static_cast<double>(load.records) * load.record_ns;
}

}  // namespace

void forget(Holders& holders, std::uint32_t slot) {
  holders.erase(holders.lower_bound({slot, 0}), holders.lower_bound({slot + 1, 0}));
}

void Decisions::add(const Decisions& other) {
  waves += other.waves;
  sweeps += other.sweeps;
  copies += other.copies;
  unbalanced_ns += other.unbalanced_ns;
  balanced_ns += other.balanced_ns;
}

std::int64_t Planner::first_budget_ns(const Policy& policy, std::size_t nodes) {
  if (policy.kind == Policy::Kind::kRandom) return 0;
  return 15'000'000 + 250'000 * static_cast<std::int64_t>(nodes);
}

Planner::Planner(BalancedLoop loop, Holders& holders, std::uint64_t seed)
    : loop_(std::move(loop)), holders_(holders), random_(seed) {}

// A worker wakes only when work is delivered to it, and its sender stays busy until then. So if all
// are idle, and none has delivered any since the last load report, none will wake again.
std::optional<Plan> Planner::answer(const LoadReport& load_report, double taken_ns) {
  std::uint64_t delivered = 0;
  double held_ns = 0;
  for (const WorkerLoad& load : load_report.workers) {
    delivered += load.delivered;
    held_ns = std::max<double>(held_ns, load.held_ns);
  }
  const auto any = [&](bool WorkerLoad::*flag) {
    return std::ranges::any_of(load_report.workers, flag);
  };
  const bool is_quiet =
      std::exchange(delivered_, delivered) == delivered && !any(&WorkerLoad::is_busy);
  if (is_quiet && !any(&WorkerLoad::awaits_sweep)) return std::nullopt;

  const double overhead_ns = std::max(0.0, taken_ns - held_ns);
  overhead_ns_ = decisions_.waves == 0 ? overhead_ns : std::min(overhead_ns, 2 * overhead_ns_);
  decisions_.sweeps += is_quiet ? 1 : 0;
  Plan plan{.wave = static_cast<std::uint32_t>(++decisions_.waves),
            .sweep = static_cast<std::uint32_t>(decisions_.sweeps)};
  plan.has_iterations = std::ranges::any_of(load_report.workers, &WorkerLoad::records);
  const Loads loads = loads_in(load_report);
  age_ns_ += taken_ns;
  passes_ = is_quiet ? 0 : std::max(passes_, passes_for(loads));
  plan.passes = loop_.policy.kind != Policy::Kind::kRandom ? passes_
                : random_() % 4 == 0                       ? kMostPasses
                                                           : 0;
  if (!load_report.forecast.empty()) {
    // Workers that begin to scout later add to the picture.
    LoadReport all{.forecast = std::move(forecast_)};
    all.add({.forecast = load_report.forecast});
    forecast_ = std::move(all.forecast);
    if (has_outgrown_routes()) add_routes(plan, loads);
  } else if (!any(&WorkerLoad::is_paced)) {
    plan.moves = moves(loads);
  }
  const auto unsampled = std::ranges::count_if(
      loads, [](const WorkerLoad& load) { return !load.is_scouting && load.iterations_left > 0; });
  plan.is_routed = !forecast_.empty() && 2 * unsampled <= std::ssize(loads);
  if (!any(&WorkerLoad::is_scouting)) plan.loans = loans(loads);
  plan.budget_ns = static_cast<std::int64_t>(budget_ns(loads));
  for (const WorkerLoad& load : loads)
    plan.left_ns = std::max(plan.left_ns, static_cast<std::int64_t>(ns_left(load)));
  return plan;
}

// A second pass would be in vain while most of its records, or some for any block, are yet to come.
std::uint8_t Planner::passes_for(const Loads& loads) const {
  const auto are_most = [&](auto is) {
    return 2 * std::ranges::count_if(loads, is) >= ssize(loads);
  };
  const auto is_starting = [](const WorkerLoad& load) {
    return load.is_scouting || load.iterations_left > 0;
  };
  if (age_ns_ < kLeastAgeToGoRoundNs || std::ranges::none_of(loads, &WorkerLoad::is_busy)) return 0;
  if (are_most(&WorkerLoad::may_help) && std::ranges::none_of(loads, is_starting))
    return kMostPasses;
  // One slow recipient keeps all its senders busy, so their having scouted must be enough.
  const bool have_nearly_all_started =
      8 * std::ranges::count_if(loads, is_starting) <= ssize(loads);
  return have_nearly_all_started || are_most(std::not_fn(&WorkerLoad::is_busy)) ? 1 : 0;
}

void Planner::put_off_sweep(Plan& plan) {
  plan.sweep = static_cast<std::uint32_t>(--decisions_.sweeps);
  plan.passes = passes_ = kMostPasses;
}

std::optional<std::size_t> Planner::position_of(NodeId node) const {
  const auto found = std::ranges::lower_bound(loop_.nodes, node);
  if (found == loop_.nodes.end() || *found != node) return std::nullopt;
  return found - loop_.nodes.begin();
}

Planner::Loads Planner::loads_in(const LoadReport& load_report) const {
  Loads loads(loop_.nodes.size());
  for (const WorkerLoad& load : load_report.workers)
    if (const auto position = position_of(load.node)) loads[*position] = load;
  return loads;
}

// A fixed fraction says where calls run, and leaves reads to the model.
bool Planner::may_shift(const BlockRef& block) const {
  return !block.calls || loop_.policy.kind != Policy::Kind::kFraction;
}

std::vector<Capacity> Planner::capacities(const Loads& loads, bool calls) const {
  const double threads = median_of(loads, &WorkerLoad::threads, 1);
  const double record_ns =
      median_of(loads, &WorkerLoad::record_ns, (calls ? kCallRecordNs : kReadRecordNs) / threads);
  const double ns_per_byte = median_of(loads, &WorkerLoad::ns_per_byte, kCpuNsPerByte);
  std::vector<Capacity> nodes;
  for (const WorkerLoad& load : loads)
    nodes.push_back({.unit_ns = own_or_usual(load.record_ns, record_ns),
                     .ns_per_byte = own_or_usual(load.ns_per_byte, ns_per_byte),
                     .cpu_ns_per_byte = kCpuNsPerByte / 2 / threads});
  return nodes;
}

std::optional<Work> Planner::work_for(const BlockRef& block, const Demand& demand, NodeId node,
                                      const Loads& loads) const {
  const std::optional<std::size_t> position = position_of(node);
  const std::optional<std::size_t> owner = position_of(demand.owner);
  if (!position || !owner || !may_shift(block)) return std::nullopt;
  Work work{.node = *position,
            .units = demand.iterations,
            .unit_bytes = kRecordBytes,
            .owner = *owner,
            .block_bytes = static_cast<double>(demand.block_bytes)};
  if (block.calls && loads[*position].part_bytes > 0) work.part_bytes = loads[*position].part_bytes;
  if (const auto known = holders_.find({block.slot, block.block}); known != holders_.end())
    for (const NodeId holder : known->second)
      if (const auto found = position_of(holder)) work.holders.push_back(*found);
  return work;
}

std::vector<Shift> Planner::choose(std::span<const Capacity> nodes, std::span<const Work> work,
                                   double least_gain_ns) {
  if (loop_.policy.kind == Policy::Kind::kRandom) {
    std::vector<Shift> shifts;
    for (std::size_t k = 0; k < work.size(); ++k) {
      const std::size_t to = random_() % nodes.size();
      if (random_() % 4 == 0 && to != work[k].node)
        shifts.push_back({k, to, work[k].units / 2, random_() % 2 == 0});
    }
    return shifts;
  }
  Balance best = balance(nodes, work, least_gain_ns);
  if (!best.shifts.empty() && best.before_ns > decisions_.unbalanced_ns) {
    decisions_.unbalanced_ns = best.before_ns;
    decisions_.balanced_ns = best.after_ns;
  }
  return std::move(best.shifts);
}

Transfer Planner::transfer_for(const BlockRef& block, const Work& work, const Shift& shift) {
  const NodeId to = loop_.nodes[shift.to];
  const Access access = shift.to == work.owner         ? Access::kAtHome
                        : shift.fetches && block.calls ? Access::kFetching
                                                       : Access::kOnCopy;
  if (access == Access::kOnCopy && holders_[{block.slot, block.block}].insert(to).second)
    ++decisions_.copies;
  return {block, loop_.nodes[work.node], to, access, static_cast<float>(shift.units)};
}

bool Planner::is_chance_find(const BlockRef& block, const Demand& demand) const {
  if (loop_.policy.kind == Policy::Kind::kRandom) return block.block % 3 == 0;
  return demand.per_sampled >= kThinSample &&
         demand.iterations < kTellingSamples * demand.per_sampled;
}

// New routes cost new copies, and serve only the records that are still to come.
bool Planner::has_outgrown_routes() {
  std::map<NodeId, double> demands;
  for (const auto& [block, demand] : forecast_) demands[demand.owner] += demand.iterations;
  double mean = 0;
  for (const auto& [owner, routed] : routed_) mean += routed / std::ssize(loop_.nodes);
  const bool has_grown = std::ranges::any_of(demands, [&](const auto& entry) {
    const double routed = routed_[entry.first];
    return entry.second - routed > kGrowthWorthRoutes * std::max(routed, mean);
  });
  if (has_grown) routed_ = std::move(demands);
  return has_grown || loop_.policy.kind == Policy::Kind::kRandom;
}

// Among millions of blocks, a sample misses most of the hot ones. But it does tell which groups are
// hot, so the blocks that it has met by chance stand for their groups.
void Planner::add_routes(Plan& plan, const Loads& loads) {
  std::vector<Capacity> nodes = capacities(loads, forecast_.begin()->first.calls);
  std::vector<Work> work;
  std::vector<BlockRef> blocks;
  std::map<BlockGroup, Work> of_groups;
  double sampled = 0;
  double mean_ns = 0;
  const auto count = static_cast<double>(nodes.size());
  for (const auto& [block, demand] : forecast_) {
    std::optional<Work> more = work_for(block, demand, demand.owner, loads);
    if (!more) continue;
    Capacity& owner = nodes[more->node];
    owner.busy_ns += more->units * owner.unit_ns;
    owner.link_ns += more->units * more->unit_bytes * owner.ns_per_byte;
    mean_ns += more->units * owner.unit_ns / count;
    sampled += demand.iterations / std::max(demand.per_sampled, 1.0F);
    if (is_chance_find(block, demand)) {
      more->holders.clear();
      more->blocks = demand.blocks_in_group;
      const auto [known, is_new] =
          of_groups.try_emplace({block.slot, demand.group, demand.owner, block.calls}, *more);
      if (!is_new) known->second.units += more->units;
    } else {
      work.push_back(std::move(*more));
      blocks.push_back(block);
    }
  }
  std::vector<BlockGroup> groups;
  const double by_chance_ns = mean_ns * (1 + kTellingDeviations / std::sqrt(sampled / count));
  for (auto& [group, more] : of_groups) {
    if (nodes[more.node].busy_ns < by_chance_ns && loop_.policy.kind != Policy::Kind::kRandom)
      continue;
    work.push_back(std::move(more));
    groups.push_back(group);
  }

  plan.has_routes = true;
  for (const Shift& shift : choose(nodes, work, kLeastRouteGainNs)) {
    const Work& shifted = work[shift.work];
    const auto fraction = static_cast<float>(shift.units / shifted.units);
    if (shift.work < blocks.size()) {
      plan.routes.push_back(transfer_for(blocks[shift.work], shifted, shift));
      plan.routes.back().amount = fraction;
      continue;
    }
    const BlockGroup& group = groups[shift.work - blocks.size()];
    const bool fetches = shift.fetches && group.calls;
    plan.handovers.push_back({group, loop_.nodes[shift.to], fetches, fraction});
    if (!fetches) decisions_.copies += std::llround(fraction * shifted.blocks);
  }
}

// Queues that are still filling say little, so it waits until a worker has nothing left to scout.
std::vector<Transfer> Planner::moves(const Loads& loads) {
  std::vector<Work> work;
  std::vector<BlockRef> blocks;
  for (const WorkerLoad& load : loads) {
    for (const auto& [block, demand] : load.longest_queues) {
      std::optional<Work> more = work_for(block, demand, load.node, loads);
      if (!more) continue;
      work.push_back(std::move(*more));
      blocks.push_back(block);
    }
  }
  if (work.empty() || std::ranges::all_of(loads, &WorkerLoad::iterations_left)) return {};
  std::vector<Capacity> nodes = capacities(loads, blocks.front().calls);
  for (std::size_t k = 0; k < nodes.size(); ++k)
    nodes[k].busy_ns = static_cast<double>(loads[k].records) * nodes[k].unit_ns +
                       static_cast<double>(loads[k].iterations_left) * loads[k].iteration_ns;
  for (Work& queue : work) queue.unit_bytes = 0;  // They have crossed the giver's link already.
  std::vector<Transfer> moves;
  for (const Shift& shift : choose(nodes, work, kLeastMoveGainNs + 2 * overhead_ns_))
    moves.push_back(transfer_for(blocks[shift.work], work[shift.work], shift));
  return moves;
}

// A unit's weight is its processor time, and a node's unit_ns how slowly it gets that time.
std::vector<Transfer> Planner::loans(const Loads& loads) {
  if (loop_.policy.kind == Policy::Kind::kFraction) return {};
  const double threads = median_of(loads, &WorkerLoad::threads, 1);
  std::vector<Capacity> nodes;
  std::vector<Work> work;
  for (const WorkerLoad& load : loads) {
    const bool is_timed =
        load.iterations_left > 0 && load.iteration_ns > 0 && load.iteration_cpu_ns > 0;
    const double least_ns =
        kLeastLentIterationNs + load.iteration_bytes * (kLeastLentNsPerByte + load.ns_per_byte);
    if (loop_.policy.kind == Policy::Kind::kRandom ? load.iterations_left > 0
                                                   : is_timed && load.iteration_cpu_ns >= least_ns)
      work.push_back({.node = nodes.size(),
                      .units = static_cast<double>(load.iterations_left),
                      .weight = load.iteration_cpu_ns,
                      .owner = nodes.size()});
    nodes.push_back(
        {.busy_ns = ns_left(load),
         .unit_ns = is_timed ? load.iteration_ns / load.iteration_cpu_ns : kLoanPenalty / threads,
         .ns_per_byte = kCpuNsPerByte,
         .may_take = is_timed || load.iterations_left == 0});
  }
  std::vector<Transfer> loans;
  std::vector<double> borrowed(loads.size());
  for (const Shift& shift : choose(nodes, work, kLeastLoanGainNs + 10 * overhead_ns_)) {
    const double left = static_cast<double>(loads[shift.to].iterations_left) + borrowed[shift.to];
    const double amount = std::min(shift.units, kMostLeftAfterLoan - left);
    if (amount < 1) continue;
    borrowed[shift.to] += amount;
    loans.push_back({.from = loop_.nodes[work[shift.work].node],
                     .to = loop_.nodes[shift.to],
                     .amount = static_cast<float>(amount)});
  }
  return loans;
}

// The next load report is due when the first worker runs out, or sooner if one has.
double Planner::budget_ns(const Loads& loads) const {
  const auto [least, most] = std::ranges::minmax(loads, {}, ns_left);
  const double due_ns = std::max(ns_left(least), ns_left(most) / 4);
  const bool ships = std::ranges::any_of(loads, [](const WorkerLoad& load) {
    return load.is_scouting || load.is_paced || load.records > 0;
  });
  return std::clamp(std::max(kBudgetPerOverhead * overhead_ns_, due_ns), kLeastBudgetNs,
                    ships ? kMostShippingBudgetNs : kMostBudgetNs);
}

}  // namespace tarn::placement
