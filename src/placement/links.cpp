#include "placement/links.hpp"

namespace tarn::placement {
namespace {

constexpr std::uint64_t kLatencyBoundBytes = 16 << 10;

}  // namespace

Links::UnderWay Links::begin(NodeId node) {
  if (number(node) >= bytes_by_node_.size()) bytes_by_node_.resize(number(node) + 1);
  return {node, bytes_by_node_[number(node)]};
}

// Only a small exchange that waited behind no large one shows the round trip.
void Links::end(const UnderWay& mark, std::size_t bytes, double waited_ns) {
  if ((bytes_by_node_[number(mark.node)] += bytes) - mark.from_node > kLatencyBoundBytes) return;
  round_trip_ns_.add(std::clamp(waited_ns, 0.0, 1.25 * round_trip_ns()));
  least_ns_ = std::min(least_ns_, std::max(waited_ns, 0.0));
}

}  // namespace tarn::placement
