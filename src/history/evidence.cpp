#include "history/evidence.hpp"

#include <algorithm>

namespace tarn::history {
namespace {

// A slow machine is named once it has lost this much of the time for which it had its share of
// work.
constexpr double kLeastPartLost = 0.15;
constexpr double kLeastLossS = 0.5;
constexpr double kLeastPauseS = 0.25;
constexpr double kSlowSpeed = 0.75;
constexpr double kShortestTimedS = 0.04;
constexpr std::size_t kMostSuspects = 8;

// How far each machine's figure is above that of the median one that had any work.
template <class Figure>
std::vector<double> excess_of(std::span<const Machine> machines, Figure figure) {
  std::vector<double> values;
  std::vector<double> sorted;
  for (const Machine& machine : machines) {
    values.push_back(figure(machine) / static_cast<float>(std::max(machine.threads, 1U)));
    if (machine.work > 0) sorted.push_back(values.back());
  }
  if (sorted.empty()) sorted = values;
  const auto middle = sorted.begin() + (std::ssize(sorted) - 1) / 2;
  std::ranges::nth_element(sorted, middle);
  for (double& value : values) value -= *middle;
  return values;
}

template <class... Uses>
std::vector<double> excess_in(std::span<const Machine> machines, Uses... uses) {
  return excess_of(machines, [=](const Machine& machine) { return (machine.split[uses] + ...); });
}

}  // namespace

void Evidence::Spell::add(double more, double from, double to) {
  seconds += more;
  if (more <= 0 || more < std::min(kLeastPartLost * (to - from), kLeastPauseS)) return;
  if (last == 0) first = from;
  last = to;
}

void Evidence::weigh(const Span& span, std::span<const Machine> machines) {
  using enum Use;
  if (machines.size() < 2) return;
  const std::vector stopped = excess_in(machines, kStopped);
  // Bodies may block by their own choice, as those do that wait for an interpreter.
  const std::vector cores = excess_of(machines, [](const Machine& one) {
    return one.split[kCore] + std::min(one.split[kBlocked], one.cores.stolen * one.done);
  });
  const std::vector disk = excess_in(machines, kDisk, kStore);
  const std::vector link = excess_in(machines, kPeers, kCredit, kUploading);
  const std::vector computing = excess_in(machines, kComputing, kEncoding);
  const std::vector rivals = excess_of(machines, [](auto& one) { return one.cores.others; });
  std::map<NodeId, float> awaited;
  for (const Machine& machine : machines) awaited[machine.node] = machine.awaited_by_others_s;
  const double ended = span.began + span.seconds;
  for (std::size_t k = 0; k < machines.size(); ++k) {
    const Machine& machine = machines[k];
    File& file = files_[machine.node];
    file.losses[Trouble::kPaused].add(std::max(stopped[k], 0.0), span.began, ended);
    file.losses[Trouble::kSlowCores].add(cores[k], span.began, ended);
    file.losses[Trouble::kSlowDisk].add(disk[k], span.began, ended);
    // One that has waited for a machine that was more awaited than itself was only in that queue.
    const bool was_in_queue =
        machine.awaited_s > 0 && awaited[machine.awaited] > machine.awaited_by_others_s;
    file.losses[Trouble::kSlowLink].add(was_in_queue ? std::min(link[k], 0.0) : link[k], span.began,
                                        ended);
    if (machine.work >= 0.5) file.working_s += span.done.last;
    file.rivals_s += rivals[k] * machine.done;
    const double worked = (machine.split[kComputing] + machine.split[kEncoding]) /
                          static_cast<float>(std::max(machine.threads, 1U));
    double slowness = 0;
    if (machine.speed > 0 && worked >= kShortestTimedS) {
      slowness = worked * (1 - std::min(machine.speed, 2.F));
      ++file.spans;
      file.slow_spans += machine.speed < kSlowSpeed ? 1 : 0;
    }
    file.slow_work.add(slowness, span.began, ended);
    file.losses[Trouble::kMoreWork].add(computing[k] - slowness, span.began, ended);
  }
  if (!span.has_failed) files_[span.last.front().node].held_up_s += span.busy.last - span.busy.half;
}

bool Evidence::weigh(const Setback& setback) {
  const bool is_silent = setback.cause == "silent-node" || setback.cause == "stand-in";
  const bool is_lost = setback.cause == "no-worker" || setback.cause == "worker-killed" ||
                       setback.cause == "worker-vanished";
  File& file = files_[*setback.node];
  if (is_silent || is_lost || setback.cause == "slow-node") file.held_up_s += setback.lost_s;
  if (!is_silent && !is_lost) return false;
  if (!file.fault) file.fault = is_silent ? Trouble::kSilent : Trouble::kWorkerLost;
  if (file.setbacks.last == 0) file.setbacks.first = setback.at - setback.lost_s;
  file.setbacks.last = setback.at;
  return true;
}

void Evidence::note_fate(NodeId node, Trouble fate, double seconds) {
  File& file = files_[node];
  file.fault = fate;
  file.setbacks.seconds = std::max(file.setbacks.seconds, seconds);
  file.setbacks.last = std::max(file.setbacks.last, file.setbacks.first + seconds);
}

void Evidence::note_verdict(NodeId node, Trouble trouble, double speed, bool is_set_aside,
                            double now, double seconds) {
  File& file = files_[node];
  file.verdicts[trouble].add(seconds * (1 - speed), now - seconds, now);
  file.was_set_aside |= is_set_aside;
}

std::optional<Suspect> Evidence::judge(File file, double least_s) {
  const auto named = [&](Trouble trouble, const Spell& spell) {
    return Suspect{{},
                   {},
                   trouble,
                   spell.first,
                   spell.last,
                   spell.seconds,
                   file.held_up_s,
                   file.was_set_aside};
  };
  const auto worst_of = [](const std::map<Trouble, Spell>& spells) -> std::pair<Trouble, Spell> {
    return *std::ranges::max_element(spells, {}, [](auto& entry) { return entry.second.seconds; });
  };
  if (file.fault == Trouble::kKilled || file.fault == Trouble::kWorkerLost)
    return named(*file.fault, file.setbacks);
  Spell pauses = std::exchange(file.losses[Trouble::kPaused], {});
  if (file.fault == Trouble::kPaused && file.setbacks.seconds > pauses.seconds)
    pauses = file.setbacks;

  const bool is_always_slow = file.spans > 1 && 2 * file.slow_spans > file.spans;
  const Spell& slow = file.slow_work;
  Spell& sum = file.losses[is_always_slow ? Trouble::kSlowCores : Trouble::kMoreWork];
  sum = {sum.seconds + slow.seconds, sum.last == 0 ? slow.first : sum.first,
         std::max(sum.last, slow.last)};
  // A node's own meters tell a link from a disk better than its waits do.
  auto worst = file.verdicts.empty() ? worst_of(file.losses) : worst_of(file.verdicts);
  if (worst.second.seconds < least_s) {
    worst = worst_of(file.losses);
    least_s = std::clamp(kLeastPartLost * file.working_s, kLeastLossS, least_s);
  }
  // A machine that is short of something may well stall for a moment too.
  const bool is_slow = worst.second.seconds >= least_s;
  if (pauses.seconds >= (is_slow ? worst.second.seconds / 4 : kLeastPauseS))
    return named(Trouble::kPaused, pauses);
  if (!is_slow) return file.fault ? std::optional(named(*file.fault, file.setbacks)) : std::nullopt;
  const bool has_rival = worst.first == Trouble::kSlowCores &&
                         file.rivals_s > file.losses[Trouble::kSlowCores].seconds / 2;
  return named(has_rival ? Trouble::kRival : worst.first, worst.second);
}

std::vector<Suspect> Evidence::suspects(double seconds) const {
  const double least_s = std::max(kLeastLossS, kLeastPartLost * seconds);
  std::vector<Suspect> found;
  for (const auto& [node, file] : files_) {
    if (std::optional<Suspect> suspect = judge(file, least_s)) {
      suspect->node = node;
      found.push_back(*suspect);
    }
  }
  // Others take over the work of a machine in trouble. Otherwise, more work matters only if last.
  const bool has_faults = std::ranges::any_of(
      found, [](const Suspect& suspect) { return suspect.trouble != Trouble::kMoreWork; });
  std::erase_if(found, [&](const Suspect& suspect) {
    return suspect.trouble == Trouble::kMoreWork && (has_faults || suspect.held_up_s < least_s);
  });
  std::ranges::sort(found, std::greater{},
                    [](const Suspect& suspect) { return suspect.lost_s + suspect.held_up_s; });
  found.resize(std::min(found.size(), kMostSuspects));
  return found;
}

}  // namespace tarn::history
