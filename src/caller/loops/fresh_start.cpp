#include "caller/loops/fresh_start.hpp"

#include <algorithm>

#include "caller/loops/basis.hpp"
#include "caller/loops/worker_group.hpp"
#include "history/use.hpp"
#include "store/catalog/placement.hpp"

namespace tarn::loops {
namespace {

constexpr double kLeastTellingSeconds = 0.08;
constexpr double kLongestFalseStartSeconds = 0.5;
// A node of the usual speed has this many iterations in a loop that is worth a false start.
constexpr Index kFewestIterationsOfLongLoop = Index{1} << 23;
constexpr float kMostStolenCores = 0.25;
constexpr double kGainWorthFalseStart = 1.4;
constexpr double kSecondsToStartWorkers = 0.3;
constexpr double kLeastSpreadIterationSeconds = 5e-6;

double seconds_in(Duration time) { return std::chrono::duration<double>(time).count(); }

float median_seconds(std::span<const history::Part> parts) {
  std::vector<float> all(parts.size());
  std::ranges::transform(parts, all.begin(), &history::Part::seconds);
  std::ranges::sort(all);
  return all.empty() ? 0 : all[all.size() / 2];
}

double seconds_of(const history::Part& part, std::initializer_list<history::Use> uses) {
  double seconds = 0;
  for (const history::Use use : uses) seconds += part.split[static_cast<std::size_t>(use)];
  return seconds / part.threads;
}

// A small loop starts on the few homes of its blocks, and can lend only to workers of its launch.
bool would_gain_by_more_nodes(const WorkerGroup& workers, const worker::StartLaunch& launch,
                              const worker::Outcome& round, Duration spent) {
  const auto nodes = static_cast<double>(launch.nodes.size());
  const auto members = static_cast<double>(workers.map().members.size());
  if (2 * nodes > members) return false;
  const Result<const detail::Kernel*> kernel = worker::kernel_at(launch.job.kernel);
  if (!kernel.ok() || (*kernel)->ordered) return false;
  double longest = 0;
  double takers = 0;
  for (const placement::WorkerLoad& load : round.load_report.workers) {
    const auto part = std::ranges::find(round.parts, load.node, &history::Part::node);
    if (part == round.parts.end() || part->work == 0 || part->split.empty()) continue;
    // More nodes are no cure for what a loop waits for.
    const double each = part->split[static_cast<std::size_t>(history::Use::kComputing)] /
                        static_cast<double>(part->work * load.threads);
    if (each * load.threads < kLeastSpreadIterationSeconds) continue;
    longest = std::max(longest, each * static_cast<double>(load.iterations_left));
    takers += static_cast<double>(load.iterations_left) / load.threads;
  }
  return longest * (1 - nodes / std::min(members, nodes + takers)) >
         2 * seconds_in(spent + workers.stake()) + kSecondsToStartWorkers;
}

}  // namespace

worker::Outcome FreshStart::ask(const char* why) {
  reason = why;
  return {.status = {Code::kBusy, why}};
}

std::optional<worker::Outcome> look_for_fresh_start(WorkerGroup& workers,
                                                    const worker::StartLaunch& launch,
                                                    const worker::Outcome& round, Duration spent) {
  FreshStart* const fresh = workers.fresh_start;
  const auto* loop = std::get_if<worker::LaunchedLoop>(&launch.kind);
  if (fresh == nullptr || loop == nullptr || loop->stencil || launch.serial || round.failure ||
      !round.status.ok() || launch.job.known_failure ||
      launch.policy.kind != placement::Policy::Kind::kAdaptive)
    return std::nullopt;
  Program& program = workers.program();
  if (would_gain_by_more_nodes(workers, launch, round, spent) &&
      program.lots.note_wide(launch.job.kernel)) {
    worker::Outcome outcome = fresh->ask("its few iterations are worth more nodes");
    outcome.needs_new_workers = true;  // A long iteration would keep its thread.
    return outcome;
  }
  // Nothing else is known of the nodes yet, and what this loop writes will tie the step to its
  // homes. But a step beyond memory is so long that its first moments say nothing of the rest.
  const Index iterations = detail::Lattice{.count = loop->layout.extents}.size();
  const std::uint64_t memory = program.connection->worker_memory_bytes();
  if (memory != 0 && iterations * sizeof(double) > memory * launch.nodes.size())
    return std::nullopt;
  Index left = 0;
  for (const placement::WorkerLoad& load : round.load_report.workers) left += load.iterations_left;
  const bool is_early = seconds_in(spent) < kLongestFalseStartSeconds || 3 * left > 2 * iterations;
  if (!fresh->has_nothing_unsaved() || launch.members > 1 || !is_early ||
      iterations < kFewestIterationsOfLongLoop * std::ssize(launch.nodes) ||
      program.lots.paces().knows_any(program.connection->loop().now()))
    return std::nullopt;
  note_paces(workers, round.parts);
  if (!program.lots.paces().knows_any(program.connection->loop().now()) ||
      !workers.is_short_of(present_leaders(program), kGainWorthFalseStart))
    return std::nullopt;
  return fresh->ask("some of its nodes are slow");
}

double pace_of(const history::Part& part, Duration usual, double size) {
  using enum history::Use;
  if (usual < placement::Paces::kTellingPass) {
    const double ready = seconds_of(part, {kComputing, kCore, kStopped});
    return ready > 0 ? seconds_of(part, {kComputing}) / ready : 1;
  }
  const double seconds = part.seconds - seconds_of(part, {kPeers, kCredit, kRecords, kTurn});
  return static_cast<double>(part.work) / std::max<double>(seconds, part.seconds / 8) / size;
}

// Nodes that share a machine's cores only take turns at being slow.
void note_paces(WorkerGroup& workers, std::span<const history::Part> parts) {
  const float usual = median_seconds(parts);
  if (usual < kLeastTellingSeconds || catalog::on_one_machine(workers.map())) return;
  Program& program = workers.program();
  const auto health = program.health.view();
  const auto taken = std::chrono::duration_cast<Duration>(std::chrono::duration<float>(usual));
  std::map<NodeId, double> rates;
  for (const history::Part& part : parts) {
    // A host soon turns to other machines, and the judge of health sees theft for itself.
    if (part.split.empty() || part.work == 0 || part.cores.stolen > kMostStolenCores) continue;
    rates[part.node] = pace_of(part, taken, health->size_of(part.node));
  }
  program.lots.note_work(rates, true, taken, program.connection->loop().now());
}

}  // namespace tarn::loops
