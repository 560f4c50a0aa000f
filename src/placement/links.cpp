#include "placement/links.hpp"

#include <algorithm>
#include <span>

namespace tarn::placement {
namespace {

constexpr std::uint64_t kLatencyBoundBytes = 16 << 10;
constexpr std::uint64_t kBandwidthBoundBytes = 64 << 10;

}  // namespace

Links::UnderWay Links::begin(NodeId node) {
  if (number(node) >= bytes_by_node_.size()) bytes_by_node_.resize(number(node) + 1);
  return {node, bytes_by_node_[number(node)], bytes_};
}

// An exchange shares this end's link with those that end while it waits, and the other end's with
// that node's other callers. Anything else can only hold it up, so the quicker timings are truer.
void Links::end(const UnderWay& mark, const Timing& timing) {
  const auto [bytes, waited_ns, held_ns, callers] = timing;
  const std::uint64_t from_node = (bytes_by_node_[number(mark.node)] += bytes) - mark.from_node;
  const std::uint64_t from_all = (bytes_ += bytes) - mark.from_all;
  if (from_node <= kLatencyBoundBytes) {
    round_trip_ns_.add(std::clamp(waited_ns, 0.0, 1.25 * round_trip_ns()));
    least_ns_ = std::min(least_ns_, std::max(waited_ns, 0.0));
  }
  // Smaller messages go at the pace of whatever makes them.
  if (bytes < kBandwidthBoundBytes || waited_ns <= 0) return;
  const double others =
      std::max(static_cast<double>(from_all), static_cast<double>(from_node) * callers) -
      static_cast<double>(bytes);
  const double moved = static_cast<double>(bytes) + others * waited_ns / (waited_ns + held_ns);
  recent_ns_per_byte_[timings_++ % recent_ns_per_byte_.size()] =
      std::max(kCpuNsPerByte, (waited_ns - least_round_trip_ns()) / moved);
  auto sorted = recent_ns_per_byte_;
  const std::span known = std::span(sorted).first(std::min(timings_, sorted.size()));
  std::ranges::sort(known);
  ns_per_byte_ = known[known.size() / 3];
}

}  // namespace tarn::placement
