#include "history/records.hpp"

#include <algorithm>
#include <map>
#include <numeric>

namespace tarn::history {
namespace {

constexpr std::size_t kLastKept = 3;

// The least value that this share of them don't exceed.
float quantile(std::vector<float> values, int percent) {
  if (values.empty()) return 0;
  const auto place = values.begin() + (std::ssize(values) * percent + 99) / 100 - 1;
  std::ranges::nth_element(values, place);
  return *place;
}

std::vector<float> column(const std::vector<Machine>& machines, float Machine::*field) {
  std::vector<float> values;
  values.reserve(machines.size());
  for (const Machine& machine : machines) values.push_back(machine.*field);
  return values;
}

Marks marks_of(const std::vector<float>& times) {
  return {quantile(times, 50), quantile(times, 90), quantile(times, 100)};
}

void divide_by_median(std::vector<Machine>& machines, float Machine::*field) {
  std::vector<float> values = column(machines, field);
  std::erase(values, 0);
  const float median = quantile(std::move(values), 50);
  for (Machine& machine : machines) machine.*field = median > 0 ? machine.*field / median : 0;
}

// A convoy's members share their threads, so the last to end has seen all that those did.
std::map<NodeId, Part> join_members(std::span<const Part> parts) {
  std::map<NodeId, Part> joined;
  for (const Part& part : parts) {
    const auto [place, is_new] = joined.try_emplace(part.node, part);
    if (is_new) continue;
    Part other = part;
    Part& kept = place->second;
    if (other.done.time > kept.done.time) std::swap(other, kept);
    kept.work += other.work;
    kept.bytes_sent += other.bytes_sent;
    kept.bytes_fetched += other.bytes_fetched;
  }
  return joined;
}

Machine machine_of(const Part& part, Time began) {
  const float done = std::max(std::chrono::duration<float>(part.done.time - began).count(), 0.F);
  Machine machine{.node = part.node,
                  .threads = part.threads,
                  .done = done,
                  .busy = std::max(done - part.resting_s, 0.F),
                  .cores = part.cores,
                  .work = static_cast<float>(part.work),
                  .traffic = static_cast<float>(part.bytes_sent + part.bytes_fetched),
                  .awaited = part.awaited,
                  .awaited_s = part.awaited_s};
  Split& split = machine.split;
  std::copy_n(part.split.begin(), std::min(part.split.size(), kUses), split.seconds.begin());
  const float late = std::max(done - part.seconds, 0.F);
  const float stopped = std::min(late, part.stopped_before_s);
  split[Use::kStopped] += stopped * static_cast<float>(part.threads);
  split[Use::kLaunch] += (late - stopped) * static_cast<float>(part.threads);
  const float computing = split[Use::kComputing] + split[Use::kEncoding];
  machine.speed = computing > 0 ? machine.work / computing : 0;
  return machine;
}

}  // namespace

float Split::total() const { return std::accumulate(seconds.begin(), seconds.end(), 0.F); }

void Split::add(const Split& other, float weight) {
  for (std::size_t use = 0; use < kUses; ++use) seconds[use] += weight * other.seconds[use];
}

std::vector<Machine> Span::sum_up(std::span<const Part> parts, Time began_at) {
  std::vector<Machine> all;
  std::map<NodeId, float> waits;
  for (const auto& [node, part] : join_members(parts)) {
    all.push_back(machine_of(part, began_at));
    bytes_sent += part.bytes_sent;
    bytes_fetched += part.bytes_fetched;
    waits[part.awaited] += part.awaited_s;
  }
  machines = static_cast<std::uint32_t>(all.size());
  if (all.empty()) return all;
  done = marks_of(column(all, &Machine::done));
  busy = marks_of(column(all, &Machine::busy));
  for (const auto field : {&Machine::work, &Machine::speed, &Machine::traffic})
    divide_by_median(all, field);
  for (Machine& machine : all) {
    machine.awaited_by_others_s = waits[machine.node];
    // The last tenth are taken to have spent their time before the mark as they did after it.
    split.add(machine.split, machine.done > done.most ? done.most / machine.done : 1);
    split[Use::kNothing] +=
        std::max(done.most - machine.done, 0.F) * static_cast<float>(machine.threads);
    for (const auto field : {&CoreUse::helpers, &CoreUse::node, &CoreUse::others, &CoreUse::stolen})
      cores.*field += machine.cores.*field / static_cast<float>(machines);
  }
  const auto others = all.begin() + static_cast<std::ptrdiff_t>(std::min(all.size(), kLastKept));
  std::ranges::partial_sort(all, others, std::greater{}, &Machine::busy);
  last.assign(all.begin(), others);
  const auto most_awaited = std::ranges::max_element(all, {}, &Machine::awaited_by_others_s);
  if (most_awaited >= others && most_awaited->awaited_by_others_s > 0) awaited = *most_awaited;
  return all;
}

}  // namespace tarn::history
