#include "placement/helpers.hpp"

#include <algorithm>

namespace tarn::placement {
namespace {

using namespace std::chrono_literals;

// A helper would take about so long to be told, and to get the records and blocks.
constexpr Duration kShortestHelped = 1s;
// A tail of this part of the launch's age is not worth the traffic.
constexpr int kAgePerToleratedTail = 24;
constexpr Duration kUntilHelperKnows = 150ms;
// A helper may itself become slow, and then can't give them away.
constexpr std::size_t kMostRangesAtOnce = 3;
constexpr std::size_t kMostRangesForNeighbour = 6;
// A neighbour that is still sweeping helps only a worker that has so many times as long to go.
constexpr int kTellingLag = 2;
// A node may be idle only because its slowness has earned it a small share.
constexpr double kSlowestHelper = 1.5;

double ns_for_record(const WorkerLoad* load) {
  return load->run.ns / std::max(load->run.count, 1.0);
}

Duration time_for(std::size_t ranges, const WorkerLoad& load) {
  return Duration(static_cast<Duration::rep>(ranges) * static_cast<Duration::rep>(load.range_ns));
}

// Those that have run enough records to show that they are not slow.
std::map<NodeId, const WorkerLoad*> quick_among(std::vector<const WorkerLoad*> loads) {
  const auto median = [&](auto measure) {
    std::ranges::sort(loads, {}, measure);
    return measure(loads[loads.size() / 2]);
  };
  const double least_count = median([](const WorkerLoad* load) { return load->run.count; }) / 2;
  const double most_ns = kSlowestHelper * median(ns_for_record);
  std::map<NodeId, const WorkerLoad*> quick;
  for (const WorkerLoad* load : loads)
    if (load->run.count >= least_count && ns_for_record(load) <= most_ns) quick[load->node] = load;
  return quick;
}

}  // namespace

bool Helpers::may(NodeId node, bool give, Duration asked) const {
  const auto role = roles_.find(node);
  return role == roles_.end() ||
         (role->second.gives == give && (is_eager_ || asked >= role->second.shown_from));
}

std::vector<Help> Helpers::assign(const LoadReport& report, Duration asked, Duration age) {
  const Duration tolerated =
      is_eager_ ? -1ns : std::max(kShortestHelped, age / kAgePerToleratedTail);
  std::vector<const WorkerLoad*> begun;
  for (const WorkerLoad& load : report.workers)
    if (load.may_help || load.ranges_ahead > 0) begun.push_back(&load);
  if (begun.empty()) return {};
  const auto quick = quick_among(begun);
  std::ranges::sort(begun, std::greater(),
                    [](const WorkerLoad* load) { return time_for(load->ranges_ahead, *load); });

  std::vector<Help> helps;
  const auto add = [&](NodeId giver, NodeId taker) {
    helps.push_back({giver, taker});
    roles_[giver] = {true, age};
    roles_[taker] = {false, age + kUntilHelperKnows};
  };
  std::vector<std::pair<Duration, NodeId>> late;  // For each range, when its worker would end it.
  for (const WorkerLoad* giver : begun) {
    std::size_t left = may(giver->node, true, asked) ? giver->ranges_ahead : 0;
    for (auto pair = neighbours_.lower_bound({giver->node, {}});
         left > 0 && pair != neighbours_.end() && pair->first == giver->node; ++pair) {
      if (!quick.contains(pair->second) || !may(pair->second, false, asked)) continue;
      const WorkerLoad& taker = *quick.at(pair->second);
      if (taker.is_taking || (!taker.may_help && quick.contains(giver->node))) continue;
      for (std::size_t k = 0; k < kMostRangesForNeighbour && left > 0; ++k, --left) {
        const Duration own = time_for(taker.ranges_ahead + k, taker);
        if (time_for(left, *giver) <= kTellingLag * own + tolerated) break;
        add(giver->node, taker.node);
      }
    }
    for (; left > 0 && time_for(left, *giver) > tolerated; --left)
      late.emplace_back(time_for(left, *giver), giver->node);
  }

  std::vector<const WorkerLoad*> idle;
  for (const auto& [node, load] : quick)
    if (load->may_help && may(node, false, asked) &&
        std::ranges::count(late, node, [](const auto& range) { return range.second; }) == 0)
      idle.push_back(load);
  if (idle.empty()) return helps;
  std::ranges::stable_sort(idle, {}, ns_for_record);
  const std::size_t each = std::clamp<std::size_t>(late.size() / idle.size(), 1, kMostRangesAtOnce);
  std::ranges::sort(late, std::greater());
  late.resize(std::min(late.size(), each * idle.size()));
  // Neighbouring ranges go to one helper, as iterations often move on from one to the next.
  std::ranges::stable_sort(late, {}, [](const auto& range) { return range.second; });
  for (std::size_t k = 0; k < late.size(); ++k) add(late[k].second, idle[k / each]->node);
  return helps;
}

}  // namespace tarn::placement
