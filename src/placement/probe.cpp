#include "placement/probe.hpp"

#include <algorithm>
#include <vector>

#include "base/thresholds.hpp"

namespace tarn::placement {
namespace {

constexpr std::size_t kFewestMisses = 4;
// A shipped iteration runs twice as far as its miss. One that takes longer is suspended instead.
constexpr double kLongestRerunNs = 3000;
constexpr double kRecordNs = 30;
constexpr double kProbedRecordBytes = 20;
// A scattered read of a copy, which fits the processor's caches or doesn't.
constexpr double kCachedBytes = 16 << 20;
constexpr double kCachedReadNs = 5;
constexpr double kUncachedReadNs = 60;

bool is_scattered(std::span<const std::uint32_t> missed, std::uint64_t blocks) {
  std::vector<std::uint32_t> seen(missed.begin(), missed.end());
  seen.erase(std::unique(seen.begin(), seen.end()), seen.end());
  if (seen.size() * 3 < missed.size()) return false;
  std::ranges::sort(seen);
  const auto distinct =
      static_cast<std::uint64_t>(std::unique(seen.begin(), seen.end()) - seen.begin());
  return distinct * 5 > std::min<std::uint64_t>(missed.size(), blocks);
}

}  // namespace

bool is_worth_probing(std::int64_t iterations_left, bool is_on_disk) {
  return iterations_left >=
         (is_on_disk ? kProbedIterations : threshold(Threshold::kFewestShippedIterations));
}

Movement choose_movement(const Probe& probe, const Links& links) {
  if (probe.missed.size() < kFewestMisses) return Movement::kCaseByCase;
  if (!probe.calls && !is_scattered(probe.missed, probe.blocks)) return Movement::kCaseByCase;
  if (probe.is_on_disk) return Movement::kShipIterations;

  const auto bytes = static_cast<double>(probe.blocks * probe.block_bytes);
  const double reads =
      static_cast<double>(probe.iterations_left * std::ssize(probe.missed)) / kProbedIterations;
  const double copy_ns = bytes * links.ns_per_byte() +
                         reads * (bytes <= kCachedBytes ? kCachedReadNs : kUncachedReadNs);
  const double ship_ns = reads * (kRecordNs + kProbedRecordBytes * links.ns_per_byte());
  if (!probe.calls && copy_ns < ship_ns && bytes <= static_cast<double>(probe.spare_bytes))
    return Movement::kCopyArray;
  return probe.iteration_ns < kLongestRerunNs ? Movement::kShipIterations : Movement::kCaseByCase;
}

}  // namespace tarn::placement
