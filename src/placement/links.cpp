#include "placement/links.hpp"

namespace tarn::placement {
namespace {

constexpr std::uint64_t kLatencyBoundBytes = 16 << 10;
constexpr std::uint64_t kBandwidthBoundBytes = 128 << 10;

}  // namespace

Links::Mark Links::begin(NodeId node) {
  if (number(node) >= by_node_.size()) by_node_.resize(number(node) + 1);
  return {node, by_node_[number(node)].bytes, all_.bytes};
}

// An exchange shares the link with those that end while it waits, so a rate counts their bytes too.
void Links::end(const Mark& mark, std::size_t bytes, double waited_ns) {
  Flow& flow = by_node_[number(mark.node)];
  const std::uint64_t from_node = (flow.bytes += bytes) - mark.from_node;
  const std::uint64_t from_all = (all_.bytes += bytes) - mark.from_all;
  const auto rate = [&](std::uint64_t moved) {
    return std::max(kCpuNsPerByte, (waited_ns - round_trip_ns()) / static_cast<double>(moved));
  };
  if (from_node > kLatencyBoundBytes) {
    flow.ns_per_byte.add(rate(from_node));
  } else {
    round_trip_ns_.add(std::clamp(waited_ns, 0.0, 1.25 * round_trip_ns()));
    least_ns_ = std::min(least_ns_, std::max(waited_ns, 0.0));
  }
  // Smaller messages go at the pace of whatever makes them.
  if (bytes >= kBandwidthBoundBytes)
    all_.ns_per_byte.add(std::min(rate(from_all), 1.25 * ns_per_byte()));
}

double Links::ns_per_byte(NodeId node, double peers) const {
  const bool known =
      number(node) < by_node_.size() && by_node_[number(node)].ns_per_byte.measured();
  return known ? by_node_[number(node)].ns_per_byte.value() : ns_per_byte() * peers;
}

}  // namespace tarn::placement
