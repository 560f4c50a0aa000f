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
// A node may be idle only because its slowness has earned it a small share.
constexpr double kSlowestHelper = 1.5;

double ns_for_record(const WorkerLoad* load) {
  return load->run.ns / std::max(load->run.count, 1.0);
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
  std::vector<const WorkerLoad*> idle;
  std::vector<std::pair<Duration, NodeId>> late;  // For each range, when its worker would end it.
  for (const WorkerLoad& load : report.workers) {
    const std::size_t before = late.size();
    for (std::uint32_t k = may(load.node, true, asked) ? load.ranges_ahead : 0; k > 0; --k)
      if (const Duration end(k * static_cast<Duration::rep>(load.range_ns)); end > tolerated)
        late.emplace_back(end, load.node);
    if (load.may_help && late.size() == before) idle.push_back(&load);
  }
  if (idle.empty() || late.empty()) return {};
  std::ranges::sort(idle, {}, ns_for_record);
  const double most_ns = kSlowestHelper * ns_for_record(idle[idle.size() / 2]);
  std::erase_if(idle, [&](const WorkerLoad* load) {
    return !may(load->node, false, asked) || ns_for_record(load) > most_ns;
  });
  if (idle.empty()) return {};

  const std::size_t each = std::clamp<std::size_t>(late.size() / idle.size(), 1, kMostRangesAtOnce);
  std::ranges::sort(late, std::greater());
  late.resize(std::min(late.size(), each * idle.size()));
  // Neighbouring ranges go to one helper, as iterations often move on from one to the next.
  std::ranges::stable_sort(late, {}, [](const auto& range) { return range.second; });
  std::vector<Help> helps;
  for (const auto& [end, giver] : late) {
    const Help& help = helps.emplace_back(Help{giver, idle[helps.size() / each]->node});
    roles_[help.from] = {true, age};
    roles_[help.to] = {false, age + kUntilHelperKnows};
  }
  return helps;
}

}  // namespace tarn::placement
