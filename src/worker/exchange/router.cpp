#include "worker/exchange/router.hpp"

#include <algorithm>
#include <set>

namespace tarn::exchange {
namespace {

constexpr std::size_t kBundleBytes = std::size_t{512} << 10;
constexpr std::size_t kParcelOverheadBytes = 16;

std::size_t size_of(const Parcel& parcel) { return parcel.bytes.size() + kParcelOverheadBytes; }

}  // namespace

Router::Router(NodeId self, std::vector<NodeId> nodes, std::size_t window_bytes, Ports ports)
    : self_(self),
      nodes_(std::move(nodes)),
      grid_(nodes_.size()),
      lane_bytes_(window_bytes / std::max<std::size_t>(grid_.most_neighbours(), 1)),
      ports_(std::move(ports)) {}

void Router::receive(Bundle bundle, Task arrived, int hops) {
  const auto receipt = std::make_shared<Receipt>(Receipt{1, std::move(arrived)});
  std::vector<Parcel> own;
  std::set<LaneKey> touched;
  for (Parcel& parcel : bundle.parcels) {
    if (const auto found = stand_ins_.find(parcel.to); found != stand_ins_.end())
      parcel.to = found->second;
    if (parcel.to == self_) {
      own.push_back(std::move(parcel));
      continue;
    }
    Lane& lane = lanes_[*touched.emplace(next_hop(parcel.to), hops).first];
    lane.waiting_bytes += size_of(parcel);
    lane.waiting.emplace_back(std::move(parcel), receipt);
    ++receipt->parts;
  }
  for (const LaneKey& key : touched) flush(key);
  const Task taken_in = [receipt] {
    if (--receipt->parts == 0) receipt->arrived();
  };
  own.empty() ? taken_in() : ports_.take_in(std::move(own), taken_in);
}

NodeId Router::next_hop(NodeId to) const {
  if (!grid_.has_relays() || !stand_ins_.empty()) return to;
  const auto from = std::ranges::lower_bound(nodes_, self_);
  const auto end = std::ranges::lower_bound(nodes_, to);
  if (from == nodes_.end() || *from != self_ || end == nodes_.end() || *end != to) return to;
  return nodes_[grid_.steps(from - nodes_.begin(), end - nodes_.begin()).front()];
}

// A part bundle waits for company while another is on its way.
void Router::flush(const LaneKey& key) {
  Lane& lane = lanes_[key];
  while (!lane.waiting.empty() &&
         (lane.sent_bytes == 0 ||
          (lane.waiting_bytes >= kBundleBytes && lane.sent_bytes + kBundleBytes <= lane_bytes_))) {
    Bundle bundle{static_cast<std::uint8_t>(key.second)};
    std::vector<std::shared_ptr<Receipt>> receipts;
    std::size_t bytes = 0;
    for (; !lane.waiting.empty() && bytes < kBundleBytes; lane.waiting.pop_front()) {
      auto& [parcel, receipt] = lane.waiting.front();
      bytes += size_of(parcel);
      bundle.parcels.push_back(std::move(parcel));
      receipts.push_back(std::move(receipt));
    }
    lane.waiting_bytes -= bytes;
    lane.sent_bytes += bytes;
    ports_.transmit(key.first, std::move(bundle),
                    [this, key, bytes, receipts = std::move(receipts)] {
                      lanes_[key].sent_bytes -= bytes;
                      flush(key);
                      for (const std::shared_ptr<Receipt>& receipt : receipts)
                        if (--receipt->parts == 0) receipt->arrived();
                    });
  }
}

}  // namespace tarn::exchange
