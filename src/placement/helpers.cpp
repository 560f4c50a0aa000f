#include "placement/helpers.hpp"

#include <algorithm>

namespace tarn::placement {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestHelped = 400ms;
constexpr Duration kBetweenGifts = 100ms;
constexpr Duration kBetweenTakings = 300ms;
// A node may be idle only because its slowness has earned it a small share.
constexpr double kSlowestHelper = 1.5;

double ns_for_record(const WorkerLoad* load) {
  return load->run.ns / std::max(load->run.count, 1.0);
}

}  // namespace

bool Helpers::may(NodeId node, bool give, Duration age) const {
  const auto role = roles_.find(node);
  return role == roles_.end() ||
         (role->second.gives == give &&
          (is_eager_ || age - role->second.since >= (give ? kBetweenGifts : kBetweenTakings)));
}

std::vector<Help> Helpers::assign(const LoadReport& report, Duration age) {
  std::vector<const WorkerLoad*> idle, behind;
  for (const WorkerLoad& load : report.workers) {
    if (!load.is_busy) idle.push_back(&load);
    if (load.is_busy && load.ranges_ahead > 0 && may(load.node, true, age)) behind.push_back(&load);
  }
  if (idle.empty() || behind.empty() ||
      (!is_eager_ && (age < kShortestHelped || 2 * idle.size() < report.workers.size())))
    return {};
  std::ranges::sort(idle, std::greater(), ns_for_record);
  const double most_ns = kSlowestHelper * ns_for_record(idle[idle.size() / 2]);
  std::erase_if(idle, [&](const WorkerLoad* load) {
    return !may(load->node, false, age) || ns_for_record(load) > most_ns;
  });
  // The furthest behind is served first, until it is level with the next.
  std::multimap<std::uint32_t, NodeId> ranges;
  for (const WorkerLoad* load : behind) ranges.emplace(load->ranges_ahead, load->node);
  std::size_t count = 0;
  for (const WorkerLoad* load : behind) count += load->ranges_ahead;
  const std::size_t each = std::max<std::size_t>(count / (idle.size() + behind.size()), 1);
  std::vector<Help> helps;
  while (helps.size() < each * idle.size() && !ranges.empty()) {
    auto most = ranges.extract(std::prev(ranges.end()));
    const NodeId helper = idle[idle.size() - 1 - helps.size() / each]->node;
    const Help& help = helps.emplace_back(Help{most.mapped(), helper});
    roles_[help.from] = {true, age};
    roles_[help.to] = {false, age};
    if (--most.key() > 0) ranges.insert(std::move(most));
  }
  return helps;
}

}  // namespace tarn::placement
