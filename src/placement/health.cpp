#include "placement/health.hpp"

#include <algorithm>

namespace tarn::placement {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFreshFor = 3s;
constexpr std::size_t kFewestToCompare = 3;
constexpr Duration kConfirmFor = 900ms;
constexpr Duration kLeastHold = 6s;
constexpr Duration kLongestHold = 24s;
constexpr Duration kRelapseWithin = 30s;
// Where other programs take from most nodes, who loses most changes from moment to moment.
constexpr double kLeastUsualProcessors = 0.8;
constexpr double kLeastSpeed = 0.001;
// A published speed moves only by more than this factor, since each move costs a new workspace.
constexpr double kLeastChange = 1.5;

// Links and disks are seldom busy all the time, and sound ones differ severalfold from one second
// to the next. So one is slow only when it is far behind.
double slow_below(Resource resource) {
  return resource == Resource::kLink ? 0.25 : resource == Resource::kDisk ? 0.15 : 0.55;
}

// Only slow disks are measured while the cluster is idle, and theirs must not become the usual.
double median_of(const std::map<NodeId, double>& rates, std::size_t members) {
  if (rates.size() < kFewestToCompare || 2 * rates.size() <= members) return 0;
  std::vector<double> values;
  values.reserve(rates.size());
  for (const auto& [node, rate] : rates) values.push_back(rate);
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

const char* name_of(Resource resource) {
  return resource == Resource::kLink ? "link" : resource == Resource::kDisk ? "disk" : "processors";
}

double Health::speed_of(NodeId node) const {
  const auto found = slow.find(node);
  return found == slow.end() ? 1 : found->second.speed;
}

bool Health::is_set_aside(NodeId node) const {
  return Slowness{.speed = speed_of(node)}.is_set_aside();
}

std::vector<NodeId> Health::set_aside() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, slowness] : slow)
    if (slowness.is_set_aside()) nodes.push_back(node);
  return nodes;
}

Judge::Judge(Health health, std::uint64_t term, UsualRates usual)
    : health_(std::move(health)), term_(term), usual_(usual) {
  for (const auto& [node, slowness] : health_.slow)
    cases_[{node, slowness.resource}] = {.speed = slowness.speed, .hold = kLeastHold};
}

void Judge::hear(NodeId node, const Measurements& measurements, Time now) {
  reports_[node] = {measurements, now};
}

// Processors count as the part of its threads' cores that other programs leave to Tarn.
std::map<NodeId, double> Judge::fresh_rates(Resource resource, Time now) const {
  std::map<NodeId, double> rates;
  std::map<std::uint64_t, ProcessorUse> pools;
  for (const auto& [node, report] : reports_) {
    if (now - report.heard > kFreshFor) continue;
    const auto& [link, disk, processors] = report.measurements;
    if (resource == Resource::kLink && link) rates[node] = *link;
    if (resource == Resource::kDisk && disk) rates[node] = *disk;
    if (resource != Resource::kProcessors || !processors) continue;
    rates[node] = 0;
    pools[processors->pool].own += processors->own;
    pools[processors->pool].threads += processors->threads;
  }
  if (resource != Resource::kProcessors) return rates;
  for (auto& [node, rate] : rates) {
    const ProcessorUse& use = *reports_.at(node).measurements.processors;
    const ProcessorUse& pool = pools.at(use.pool);
    rate = std::min(1.0, (use.idle + pool.own) / std::max(1.0, std::min(use.cores, pool.threads)));
  }
  return rates;
}

void Judge::review(const std::vector<NodeId>& members, Time now) {
  const auto has_left = [&](NodeId node) { return !std::ranges::binary_search(members, node); };
  std::erase_if(reports_, [&](const auto& entry) { return has_left(entry.first); });
  std::erase_if(cases_, [&](const auto& entry) { return has_left(entry.first.first); });
  for (const Resource resource : kResources) {
    const std::map<NodeId, double> rates = fresh_rates(resource, now);
    const double median = median_of(rates, members.size());
    double any_processors = 0;
    double& usual = resource == Resource::kLink   ? usual_.link
                    : resource == Resource::kDisk ? usual_.disk
                                                  : any_processors;
    if (median > 0) usual = median;
    if (usual <= 0) continue;
    const bool all_busy = resource == Resource::kProcessors && usual < kLeastUsualProcessors;
    for (const auto& [node, rate] : rates) {
      const double speed = all_busy ? 1 : std::max(rate / usual, kLeastSpeed);
      cases_[{node, resource}].weigh(resource, speed, now);
    }
  }

  std::map<NodeId, Slowness> slow;
  for (const auto& [subject, verdict] : cases_) {
    if (verdict.speed == 1) continue;
    Slowness& slowness = slow[subject.first];
    if (verdict.speed < slowness.speed) slowness = {subject.second, verdict.speed};
  }
  // Verdicts outlast their causes, and could add up to most of the cluster.
  while (2 * slow.size() >= std::max<std::size_t>(members.size(), 1))
    slow.erase(
        std::ranges::max_element(slow, {}, [](const auto& entry) { return entry.second.speed; }));
  if (slow == health_.slow) return;
  health_.slow = std::move(slow);
  health_.version = {term_, health_.version.second + 1};
}

// Quick to lower a speed and slow to raise it, and slower each time that raising it was wrong.
void Judge::Case::weigh(Resource resource, double measured, Time now) {
  const double threshold = slow_below(resource);
  const bool is_aside = Slowness{resource, speed}.is_set_aside();
  const bool worse =
      speed == 1 ? measured < threshold : !is_aside && measured * kLeastChange < speed;
  const bool better =
      speed < 1 && measured > speed * kLeastChange && !Slowness{resource, measured}.is_set_aside();
  if (!worse) worse_since.reset();
  if (!better) better_since.reset();
  if (worse && !worse_since) worse_since = now;
  if (better && !better_since) {
    better_since = now;
    least_since_better = measured;
  }
  least_since_better = std::min(least_since_better, measured);

  if (worse && now - *worse_since >= kConfirmFor) {
    const bool relapsed = raised && now - *raised < kRelapseWithin;
    if (relapsed || speed == 1) hold = relapsed ? std::min(2 * hold, kLongestHold) : kLeastHold;
    *this = {.speed = measured, .hold = hold};
  } else if (better && now - *better_since >= hold) {
    const bool recovered = least_since_better >= threshold;
    *this = {.speed = recovered ? 1 : least_since_better, .hold = hold};
    if (recovered) raised = now;
  }
}

}  // namespace tarn::placement
