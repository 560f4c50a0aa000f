#include "worker/exchange/router.hpp"

namespace tarn::exchange {
namespace {

constexpr std::size_t kParcelOverheadBytes = 16;
constexpr std::size_t kBundlesInWideLane = 8;

std::size_t size_of(const Parcel& parcel) { return parcel.bytes.size() + kParcelOverheadBytes; }

}  // namespace

std::size_t Bundle::bytes() const {
  std::size_t total = 0;
  for (const Parcel& parcel : parcels) total += parcel.bytes.size();
  return total;
}

void Router::send(std::vector<Parcel> parcels) {
  std::vector<NodeId> recipients;
  for (Parcel& parcel : parcels) {
    Lane& lane = lanes_[recipients.emplace_back(parcel.to)];
    lane.waiting_bytes += size_of(parcel);
    lane.waiting.push_back(std::move(parcel));
  }
  for (const NodeId to : recipients) flush(to);
}

// A part bundle waits for company while another is on its way.
void Router::flush(NodeId to) {
  Lane& lane = lanes_[to];
  const std::size_t full = std::max(bundle_bytes_, lane.widened_bytes / kBundlesInWideLane);
  const std::size_t most = std::max(lane_bytes_, lane.widened_bytes);
  while (!lane.waiting.empty() &&
         (lane.sent_bytes == 0 || (lane.waiting_bytes >= full && lane.sent_bytes + full <= most))) {
    Bundle bundle;
    std::size_t bytes = 0;
    for (; !lane.waiting.empty() && bytes < full; lane.waiting.pop_front())
      bytes += size_of(bundle.parcels.emplace_back(std::move(lane.waiting.front())));
    lane.waiting_bytes -= bytes;
    lane.sent_bytes += bytes;
    transmit_(to, std::move(bundle), [this, to, bytes] {
      lanes_[to].sent_bytes -= bytes;
      flush(to);
    });
  }
}

}  // namespace tarn::exchange
