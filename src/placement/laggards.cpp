#include "placement/laggards.hpp"

#include <algorithm>

namespace tarn::placement {
namespace {

// Records of hot blocks find them in the processor's cache, so like nodes differ by less.
constexpr double kFastestLaggard = 0.62;
constexpr double kLeastTellingWorkNs = 20e6;
constexpr double kLeastResumingNs = 300e6;
constexpr double kResendingShare = 0.15;  // Of the time so far.

template <class Range, class Value>
double usual_among(const Range& range, Value value) {
  std::vector<double> values;
  for (const auto& element : range)
    if (const std::optional<double> known = value(element)) values.push_back(*known);
  if (values.empty()) return 0;
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

double usual_ns(const std::vector<WorkerLoad>& loads, TimedWork WorkerLoad::*kind) {
  return usual_among(loads, [kind](const WorkerLoad& load) {
    const TimedWork& work = load.*kind;
    return work.count > 0 ? std::optional(work.ns / work.count) : std::nullopt;
  });
}

}  // namespace

void Laggards::note(std::uint8_t member, const LoadReport& report) {
  std::vector<WorkerLoad>& loads = members_[member] = {};
  for (const WorkerLoad& load : report.workers)
    loads.push_back({.node = load.node,
                     .threads = load.threads,
                     .iterations_left = load.iterations_left,
                     .records = load.records,
                     .scouted = load.scouted,
                     .run = load.run});
}

std::map<NodeId, Laggards::Work> Laggards::work() const {
  std::map<NodeId, Work> all;
  for (const auto& [member, loads] : members_) {
    const double scouting_ns = usual_ns(loads, &WorkerLoad::scouted);
    const double record_ns = usual_ns(loads, &WorkerLoad::run);
    for (const WorkerLoad& load : loads) {
      const double threads = std::max(load.threads, 1U);
      Work& work = all[load.node];
      work.taken_ns += (load.scouted.ns + load.run.ns) / threads;
      work.scouted_ns += load.scouted.count * scouting_ns / threads;
      work.done_ns += (load.scouted.count * scouting_ns + load.run.count * record_ns) / threads;
      work.left_ns += (static_cast<double>(load.iterations_left) * scouting_ns +
                       static_cast<double>(load.records) * record_ns) /
                      threads;
    }
  }
  std::erase_if(all, [](const auto& entry) { return entry.second.taken_ns < kLeastTellingWorkNs; });
  return all;
}

Laggards::Speeds Laggards::speeds() const {
  Speeds speeds;
  for (const auto& [node, done] : work()) speeds[node] = done.speed();
  return speeds;
}

// A laggard has been busy all along, which gives the time that goes with each measured nanosecond.
bool Laggards::are_worth_resuming(double elapsed_ns, double stake_ns) const {
  if (elapsed_ns < kLeastResumingNs) return false;
  const std::map<NodeId, Work> all = work();
  const double scouted_ns = usual_among(all, [](auto& entry) { return entry.second.scouted_ns; });
  const double left_ns = usual_among(all, [](auto& entry) { return entry.second.left_ns; });
  return std::ranges::any_of(all, [&](const auto& entry) {
    const Work& work = entry.second;
    const double scale = elapsed_ns / work.taken_ns;
    const double cost_ns =
        kLeastResumingNs + stake_ns + scale * scouted_ns + kResendingShare * elapsed_ns;
    const double speed = work.speed();
    return speed < kFastestLaggard && (1 - speed) * elapsed_ns > cost_ns &&
           scale * (work.left_ns / speed - left_ns) > cost_ns;
  });
}

}  // namespace tarn::placement
