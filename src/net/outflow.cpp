#include "net/outflow.hpp"

#include <algorithm>
#include <vector>

#include "net/tcp.hpp"

namespace tarn::net {

void Outflow::sent_on(const Link& link) {
  if (link.stream() != nullptr && link.stream()->is_encrypted() && !busy_.contains(&link))
    busy_[&link] = flow_on(*link.stream()).delivered_bytes;
}

Outflow::Sample Outflow::take_sample() {
  Sample sample;
  std::vector<Duration> queueing;
  absl::erase_if(busy_, [&](auto& entry) {
    auto& [link, counted] = entry;
    if (link->stream() == nullptr) return true;
    const Flow flow = flow_on(*link->stream());
    const std::uint64_t bytes = flow.delivered_bytes - std::exchange(counted, flow.delivered_bytes);
    sample.bytes += bytes;
    if (bytes == 0 && !flow.is_pending && link->queued_bytes() == 0) return true;
    queueing.push_back(flow.queueing);
    return false;
  });
  if (queueing.empty()) return sample;
  const auto median = queueing.begin() + std::ssize(queueing) / 2;
  std::ranges::nth_element(queueing, median);
  return {sample.bytes, queueing.size(), *median};
}

}  // namespace tarn::net
