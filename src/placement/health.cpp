#include "placement/health.hpp"

#include <algorithm>
#include <utility>

namespace tarn::placement {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFreshFor = 3s;
constexpr std::size_t kFewestToCompare = 3;
constexpr Duration kReportOverdue = 700ms;
constexpr std::size_t kFewestWitnesses = 2;
// With the time to measure, a node is back within 10 s.
constexpr Duration kHoldFor = 7500ms;
// A node flaps if its last spells, good and bad, were both brief.
constexpr Duration kBriefSpell = 10s;
constexpr Duration kHoldWhileFlappingFor = 9500ms;
// Where other programs take from most nodes, who loses most changes from moment to moment.
constexpr double kLeastUsualProcessors = 0.8;
constexpr double kLeastSpeed = 0.001;
constexpr double kLeastUsefulSpeed = 0.05;
// Its node reads blobs from other machines.
constexpr double kSpeedWithoutDisk = 0.9;
// A slower disk would hold up even a worker's start.
constexpr double kLeastSpeedOfSparedDisk = 0.02;
constexpr Duration kTimeToConfirmMildSlowness = 3s;

// Links and disks are seldom busy all the time, and sound ones differ severalfold from one second
// to the next. So one is slow only when it is far behind.
double slow_below(Resource resource) {
  return resource == Resource::kLink ? 0.25 : resource == Resource::kDisk ? 0.3 : 0.8;
}

// A published speed moves only by more than this factor, since each move costs a new workspace.
double least_change(Resource resource) { return resource == Resource::kProcessors ? 1.2 : 1.5; }

// A sound disk may stall for about a second. What is only a little too slow is watched for longer.
Duration time_to_confirm(Resource resource, double speed) {
  if ((resource == Resource::kDisk && speed >= 0.15) ||
      (resource == Resource::kProcessors && speed >= 0.55))
    return kTimeToConfirmMildSlowness;
  return resource == Resource::kLink ? 700ms : resource == Resource::kDisk ? 1200ms : 900ms;
}

double median_of(std::vector<double> values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

// Only slow disks are measured while the cluster is idle, and theirs must not become the usual.
double usual_of(const Rates& rates, std::size_t members) {
  if (rates.size() < kFewestToCompare || 2 * rates.size() <= members) return 0;
  std::vector<double> values;
  values.reserve(rates.size());
  for (const auto& [node, rate] : rates) values.push_back(rate.value);
  return median_of(std::move(values));
}

}  // namespace

const char* name_of(Resource resource) {
  return resource == Resource::kLink ? "link" : resource == Resource::kDisk ? "disk" : "processors";
}

double ProcessorUse::part_left() const {
  const double left = std::min(idle + own, quota.value_or(cores));
  return std::min(1.0, left / std::max(1.0, std::min(cores, threads)));
}

double Health::speed_of(NodeId node) const {
  const auto found = slow.find(node);
  return found == slow.end() ? 1 : found->second.speed_without_disk.value_or(found->second.speed);
}

bool Health::is_unfit(NodeId node) const {
  return Slowness{.speed = speed_of(node)}.is_set_aside();
}

std::vector<NodeId> Health::unfit() const {
  std::vector<NodeId> nodes = set_aside();
  std::erase_if(nodes, [this](NodeId node) { return !is_unfit(node); });
  return nodes;
}

bool Health::is_set_aside(NodeId node) const {
  const auto found = slow.find(node);
  return found != slow.end() && found->second.is_set_aside();
}

std::vector<NodeId> Health::set_aside() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, slowness] : slow)
    if (slowness.is_set_aside()) nodes.push_back(node);
  return nodes;
}

Judge::Judge(Health health, std::uint64_t term, UsualRates usual)
    : health_(std::move(health)), term_(term), usual_(usual) {
  for (const auto& [node, slowness] : health_.slow) {
    if (slowness.is_stopping || slowness.lacks_descriptors) continue;
    cases_[{node, slowness.resource}] = {.speed = slowness.speed,
                                         .is_needed = !slowness.speed_without_disk};
  }
}

void Judge::hear(NodeId node, const Measurements& measurements, Time now) {
  reports_[node] = {measurements, now};
}

// Nodes that share a link or a disk have one rate, even those whose reports can't get through. One
// of them may be starved of a core while it measures, so it is their median.
Rates Judge::fresh_rates(Resource resource, Time now) const {
  if (resource == Resource::kProcessors) return fresh_processors(now);
  const bool is_link = resource == Resource::kLink;
  struct Shared {
    std::vector<NodeId> nodes;
    std::vector<double> rates;
    std::size_t in_doubt = 0;
  };
  std::map<std::pair<std::string_view, std::uint64_t>, Shared> devices;
  for (const auto& [node, report] : reports_) {
    const Measurements& measured = report.measurements;
    Shared& shared = devices[{measured.machine, is_link ? 0 : measured.device}];
    shared.nodes.push_back(node);
    const auto rate = is_link ? measured.link_bytes_per_s : measured.disk_bytes_per_s;
    if (!rate || now - report.heard > kFreshFor) continue;
    shared.rates.push_back(*rate);
    shared.in_doubt += (is_link ? measured.link_in_doubt : measured.disk_in_doubt) ? 1 : 0;
  }
  Rates rates;
  for (const auto& [name, shared] : devices) {
    if (shared.rates.empty()) continue;
    const Rate rate{median_of(shared.rates), 2 * shared.in_doubt >= shared.rates.size()};
    for (const NodeId node : shared.nodes) rates[node] = rate;
  }
  return rates;
}

// Nodes that share their cores count as one.
Rates Judge::fresh_processors(Time now) const {
  std::map<NodeId, ProcessorUse> uses;
  std::map<std::uint64_t, ProcessorUse> pools;
  for (const auto& [node, report] : reports_) {
    const std::optional<ProcessorUse>& use = report.measurements.processors;
    if (!use || now - report.heard > kFreshFor) continue;
    uses[node] = *use;
    pools[use->pool].own += use->own;
    pools[use->pool].threads += use->threads;
  }
  Rates rates;
  for (auto& [node, use] : uses) {
    use.own = pools.at(use.pool).own;
    use.threads = pools.at(use.pool).threads;
    rates[node] = {use.part_left()};
  }
  return rates;
}

std::vector<NodeId> Judge::weigh_hung_disks(std::size_t members, Time now) {
  std::vector<NodeId> hung;
  for (const auto& [node, report] : reports_) {
    if (report.measurements.disk_hangs && now - report.heard <= kFreshFor) hung.push_back(node);
  }
  if (2 * hung.size() >= members) hung.clear();
  for (const auto& [node, report] : reports_) {
    const bool hangs = std::ranges::binary_search(hung, node);
    if (hangs || (usual_.disk <= 0 && now - report.heard <= kFreshFor))
      cases_[{node, Resource::kDisk}].weigh(Resource::kDisk, hangs ? kLeastSpeed : 1, now);
  }
  return hung;
}

void Judge::weigh_full_links(Time now) {
  if (usual_.link <= 0) return;
  std::map<NodeId, std::map<std::string_view, double>> seen;  // By the machine that saw it.
  for (const auto& [witness, report] : reports_)
    for (const auto& [node, rate] : report.measurements.full_links)
      if (now - report.heard < kReportOverdue) seen[node][report.measurements.machine] = rate;
  for (const auto& [node, rates] : seen) {
    // Echoes also wait on a sound link that is busy. Its node says so, if it is given the time.
    const auto own = reports_.find(node);
    Measurements unreported;
    Measurements& measured = own == reports_.end() ? unreported : own->second.measurements;
    const bool admits = !measured.link_in_doubt && measured.link_bytes_per_s.value_or(usual_.link) <
                                                       kLeastUsefulSpeed * usual_.link;
    const Time heard = own == reports_.end() ? began_ : own->second.heard;
    if (!admits && (rates.size() < kFewestWitnesses || now - heard < kReportOverdue)) continue;
    double rate = 0;
    for (const auto& [machine, part] : rates) rate += part;
    const double speed = std::max(rate / usual_.link, kLeastSpeed);
    if (speed >= kLeastUsefulSpeed) continue;
    measured.link_bytes_per_s = rate;
    measured.link_in_doubt = false;
    Case& link = cases_[{node, Resource::kLink}];
    link.weigh(Resource::kLink, speed, now);
    if (link.worse_since) link.publish(speed);  // The witnesses have watched it for long enough.
  }
}

// Workers that are moved away stop using the disk, which must not bring them back.
void Judge::note_needed_disks() {
  for (auto& [subject, verdict] : cases_) {
    const auto report = reports_.find(subject.first);
    if (subject.second != Resource::kDisk || report == reports_.end()) continue;
    const Measurements& measured = report->second.measurements;
    verdict.is_needed =
        verdict.speed < 1 && (verdict.is_needed || measured.workers_use_disk ||
                              measured.disk_hangs || verdict.speed < kLeastSpeedOfSparedDisk);
  }
}

std::map<NodeId, Slowness> Judge::verdicts() const {
  std::map<NodeId, Slowness> slow;
  std::map<NodeId, double> for_loops;
  for (const auto& [subject, verdict] : cases_) {
    if (verdict.speed == 1) continue;
    const auto [node, resource] = subject;
    Slowness& slowness = slow[node];
    if (verdict.speed < slowness.speed) slowness = {resource, verdict.speed};
    const bool is_spared = resource == Resource::kDisk && !verdict.is_needed;
    double& speed = for_loops.try_emplace(node, 1).first->second;
    speed = std::min(speed, is_spared ? kSpeedWithoutDisk : verdict.speed);
  }
  for (auto& [node, slowness] : slow)
    if (for_loops.at(node) > slowness.speed) slowness.speed_without_disk = for_loops.at(node);
  return slow;
}

std::map<NodeId, double> Judge::sizes(const std::vector<NodeId>& members) const {
  if (2 * reports_.size() <= members.size()) return health_.sizes;
  std::vector<double> threads;
  threads.reserve(reports_.size());
  for (const auto& [node, report] : reports_) threads.push_back(report.measurements.threads);
  const double usual = median_of(std::move(threads));
  std::map<NodeId, double> sizes;
  for (const NodeId node : members) {
    const auto report = reports_.find(node);
    const double size = report != reports_.end() ? report->second.measurements.threads / usual
                                                 : health_.size_of(node);
    if (size != 1) sizes[node] = size;
  }
  return sizes;
}

void Judge::review(const std::vector<NodeId>& members, Time now) {
  began_ = std::min(began_, now);
  const auto has_left = [&](NodeId node) { return !std::ranges::binary_search(members, node); };
  std::erase_if(reports_, [&](const auto& entry) { return has_left(entry.first); });
  std::erase_if(cases_, [&](const auto& entry) { return has_left(entry.first.first); });
  const std::vector<NodeId> hung = weigh_hung_disks(members.size(), now);
  weigh_full_links(now);
  for (const Resource resource : kResources) {
    const Rates rates = fresh_rates(resource, now);
    const double median = usual_of(rates, members.size());
    double any_processors = 0;
    double& usual = resource == Resource::kLink   ? usual_.link
                    : resource == Resource::kDisk ? usual_.disk
                                                  : any_processors;
    if (median > 0) usual = median;
    if (usual <= 0) continue;
    const bool all_busy = resource == Resource::kProcessors && usual < kLeastUsualProcessors;
    for (const auto& [node, measured] : rates) {
      const auto [rate, in_doubt] = measured;
      if (resource == Resource::kDisk && std::ranges::binary_search(hung, node)) continue;
      const double speed = all_busy ? 1 : std::max(rate / usual, kLeastSpeed);
      cases_[{node, resource}].weigh(resource, speed, now, in_doubt);
    }
  }

  note_needed_disks();
  std::map<NodeId, Slowness> slow = verdicts();
  for (const auto& [node, report] : reports_) {
    if (now - report.heard > kFreshFor) continue;
    if (report.measurements.lacks_descriptors)
      slow[node] = {
          .resource = Resource::kProcessors, .speed = kLeastSpeed, .lacks_descriptors = true};
    if (report.measurements.is_stopping) slow[node] = {Resource::kProcessors, kLeastSpeed, true};
  }
  // Verdicts outlast their causes, and could add up to most of the cluster.
  while (2 * slow.size() >= std::max<std::size_t>(members.size(), 1))
    slow.erase(
        std::ranges::max_element(slow, {}, [](const auto& entry) { return entry.second.speed; }));
  std::map<NodeId, double> unusual = sizes(members);
  if (slow == health_.slow && unusual == health_.sizes) return;
  health_.sizes = std::move(unusual);
  health_.slow = std::move(slow);
  health_.version = {term_, health_.version.second + 1};
}

bool Judge::is_faulty(NodeId node) const {
  return health_.is_set_aside(node) &&
         std::ranges::any_of(std::array{Resource::kLink, Resource::kDisk}, [&](Resource resource) {
           const auto found = cases_.find({node, resource});
           return found != cases_.end() && found->second.is_proven &&
                  Slowness{resource, found->second.speed}.is_set_aside();
         });
}

// Quick to lower a speed and slow to raise it. A measurement that is in doubt can only raise it.
void Judge::Case::weigh(Resource resource, double measured, Time now, bool in_doubt) {
  const double threshold = slow_below(resource);
  const bool is_aside = Slowness{resource, speed}.is_set_aside();
  const bool is_news = !is_aside || (speed >= kLeastUsefulSpeed && measured < kLeastUsefulSpeed);
  const bool worse =
      speed == 1 ? measured < threshold : is_news && measured * least_change(resource) < speed;
  const bool better = speed < 1 && measured > speed * least_change(resource) &&
                      !Slowness{resource, measured}.is_set_aside();
  const bool bad = speed == 1 ? worse : !better;
  if (bad && !in_doubt) shown = now;
  is_proven = now - shown < kHoldFor;
  if (bad && in_doubt) return worse_since.reset();
  note_spell(bad, now);

  if (!worse) worse_since.reset();
  if (!better) better_since.reset();
  if (worse && !worse_since) worse_since = now;
  if (better && !better_since) {
    better_since = now;
    least_since_better = measured;
  }
  least_since_better = std::min(least_since_better, measured);

  const bool flaps = brief_spells >= 2;
  if (worse && now - *worse_since >= time_to_confirm(resource, measured)) {
    publish(measured);
  } else if (better && now - *better_since >= (flaps ? kHoldWhileFlappingFor : kHoldFor)) {
    publish(least_since_better >= threshold ? 1 : least_since_better);
  }
}

void Judge::Case::note_spell(bool bad, Time now) {
  if (std::exchange(is_bad, bad) == bad) return;
  brief_spells = now - std::exchange(spell_began, now) < kBriefSpell ? brief_spells + 1 : 0;
}

void Judge::Case::publish(double new_speed) {
  speed = new_speed;
  worse_since.reset();
  better_since.reset();
}

}  // namespace tarn::placement
