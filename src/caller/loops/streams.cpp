#include "caller/loops/streams.hpp"

#include <numeric>

#include "caller/loops/rounds.hpp"
#include "process_state/globals/heap.hpp"
#include "worker/plans/planned_launch.hpp"

namespace tarn::loops {
namespace {

using worker::Outcome;

constexpr std::size_t kMostPatterns = 256;
constexpr int kMostLostStreams = 2;

Outcome effects_of(const Outcome& outcome) {
  return {.read = outcome.read,
          .overwritten = outcome.overwritten,
          .groups_written = outcome.groups_written,
          .arrays_written = outcome.arrays_written};
}

// What the earlier loops have overwritten in full owes nothing to the snapshot.
void add_later_effects(Outcome& all, Outcome later) {
  for (auto& [array, blocks] : later.read)
    if (const auto own = all.overwritten.find(array); own != all.overwritten.end())
      blocks = blocks.without(own->second);
  all.add(std::move(later));
}

bool has_all(const blocks::BlockSets& sets, const blocks::BlockSets& wanted) {
  return std::ranges::all_of(wanted, [&](const auto& entry) {
    const auto found = sets.find(entry.first);
    return (found != sets.end() ? entry.second.without(found->second) : entry.second).empty();
  });
}

bool rests_on_no_more(const worker::PlanReport& plans, const Proof& proof) {
  worker::PlanReport both{.words = proof.mask};
  both.add({.words = plans.words});
  return both.words == proof.mask;
}

}  // namespace

Outcome Streams::run(const Operation& stream, std::uint32_t step, RunAlone run_alone) {
  const std::vector<Operation>& loops = std::get<Operation::Stream>(stream.kind).loops;
  Outcome all;
  Outcomes each;
  each.reserve(loops.size());
  while (each.size() < loops.size()) {
    const auto rest = std::span(loops).subspan(each.size());
    const std::size_t count = count_ready(rest);
    Outcome outcome = count > 0 ? send(stream, rest.first(count), step, each)
                                : make_pattern(stream, rest.front(), run_alone);
    if (!outcome.status.ok() || outcome.failure) return outcome;
    add_later_effects(all, effects_of(outcome));
    if (count == 0) each.push_back(std::move(outcome));
  }
  for (std::size_t k = 0; k < loops.size() && !stream.is_replay; ++k) {
    const Proof& proof = *loops[k].proof;
    const Duration taken(static_cast<Duration::rep>(each[k].traffic.ran_ns));
    if (taken > kLongestStream || each[k].has_spilled) proof.is_of_use = false;
    loops[k].conclude(each[k]);
  }
  return all;
}

bool Streams::are_allowed() const {
  return failures_ < kMostLostStreams && !workers_.has_stand_ins();
}

std::size_t Streams::count_ready(std::span<const Operation> loops) const {
  const auto first = patterns_.find(loops.front().proof);
  if (!are_allowed() || first == patterns_.end()) return 0;
  const auto is_ready = [&](const Operation& loop) {
    const auto found = patterns_.find(loop.proof);
    return found == first ||
           (found != patterns_.end() && found->second.nodes == first->second.nodes);
  };
  return std::ranges::find_if_not(loops, is_ready) - loops.begin();
}

Outcome Streams::make_pattern(const Operation& stream, Operation loop, RunAlone run_alone) {
  loop.job.globals = stream.job.globals;
  loop.job.ambient = stream.job.ambient;
  if (patterns_.size() == kMostPatterns) patterns_.clear();
  const auto number = static_cast<std::uint32_t>(patterns_.size());
  const Scheduler& clock = workers_.program().connection->loop();
  const Time began = clock.now();
  Outcome outcome = run_alone(loop, are_allowed() ? std::optional(number) : std::nullopt);
  outcome.traffic.ran_ns = static_cast<double>((clock.now() - began).count());
  if (!ran_by_plans(std::get<Operation::Loop>(loop.kind), outcome) ||
      !rests_on_no_more(outcome.plans, *loop.proof)) {
    loop.proof->is_of_use = false;
  } else if (are_allowed()) {
    patterns_[loop.proof] = {number, workers_.latest_nodes(), outcome.plans.requests,
                             effects_of(outcome)};
  }
  return outcome;
}

Outcome Streams::send(const Operation& stream, std::span<const Operation> loops, std::uint32_t step,
                      Outcomes& each) {
  const globals::heap::Untracked untracked;
  worker::Stream sent;
  for (const Operation& loop : loops) {
    Pattern& pattern = patterns_.at(loop.proof);
    sent.members.push_back({pattern.number, loop.job.packed, pattern.effects.arrays_written});
    if (!pattern.requests.empty())
      sent.requests[pattern.number] = std::exchange(pattern.requests, {});
  }
  sent.save =
      workers_.plan_save(workers_.in_tier(loops.back().proof->layout), loops.back().ends_step);
  const auto launch = [&](worker::StartLaunch message) {
    message.kind = std::move(sent);
    message.job = stream.job;
    Outcome outcome = run_rounds(workers_, std::move(message));
    add_effects(loops, outcome);
    return outcome;
  };
  const Scheduler& clock = workers_.program().connection->loop();
  const Time began = clock.now();
  Outcome outcome =
      workers_.take_turn(patterns_.at(loops.front().proof).nodes, step, launch, loops.size());
  if (outcome.status.ok()) {
    share_out(loops, clock.now() - began, outcome, each);
  } else {
    const Code code = outcome.status.code;
    failures_ += code == Code::kUnreachable || code == Code::kNoWorker ? 1 : kMostLostStreams;
  }
  return outcome;
}

void Streams::add_effects(std::span<const Operation> loops, Outcome& outcome) const {
  // The workers report all members' together. Only the patterns have their order.
  const Outcome reported{.read = std::exchange(outcome.read, {}),
                         .overwritten = std::exchange(outcome.overwritten, {}),
                         .groups_written = std::exchange(outcome.groups_written, {})};
  blocks::BlockSets read;
  std::set<const Proof*> seen;
  for (const Operation& loop : loops) {
    if (!seen.insert(loop.proof.get()).second) continue;
    const Outcome& effects = patterns_.at(loop.proof).effects;
    worker::add_to(read, effects.read);
    add_later_effects(outcome, effects);
  }
  if (outcome.status.ok() &&
      (!has_all(read, reported.read) || !has_all(reported.overwritten, outcome.overwritten) ||
       reported.groups_written != outcome.groups_written))
    outcome.status = worker::left_its_plan();
}

// What a pattern has moved in all is counted with its first loop.
void Streams::share_out(std::span<const Operation> loops, Duration taken, Outcome& outcome,
                        Outcomes& each) const {
  std::vector<float>& ns = outcome.plans.member_ns;
  ns.resize(loops.size());
  const double scale =
      static_cast<double>(taken.count()) / std::accumulate(ns.begin(), ns.end(), 1.0);
  std::map<const Proof*, std::uint64_t> runs;
  for (const Operation& loop : loops) ++runs[loop.proof.get()];
  for (std::size_t k = 0; k < loops.size(); ++k) {
    worker::Traffic& sum = outcome.plans.moved[patterns_.at(loops[k].proof).number];
    const std::uint64_t count = runs[loops[k].proof.get()];
    each.push_back({.has_spilled = outcome.has_spilled,
                    .traffic = {.arrays = std::exchange(sum.arrays, {}),
                                .iterations_planned = sum.iterations_planned / count,
                                .loops_streamed = 1,
                                .threads = sum.threads / count,
                                .ran_ns = scale * ns[k]}});
  }
  each.back().partials = std::move(outcome.partials);
}

}  // namespace tarn::loops
