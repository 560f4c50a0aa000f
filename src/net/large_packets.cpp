#include "net/large_packets.hpp"

#include <algorithm>

#include "net/tcp.hpp"

namespace tarn::net {
namespace {

constexpr Duration kDeliveryCheckInterval = std::chrono::milliseconds(250);
constexpr int kTimeoutsToClose = 3;
// Less than those take, so that a link that is wholly cut is left to heal.
constexpr Duration kHeardWithin = std::chrono::milliseconds(500);

}  // namespace

void LargePacketWatch::sent_on(Link& link) {
  if (link.has_large_packets() && sending_.insert(&link).second) check_later();
}

void LargePacketWatch::check_later() {
  if (sending_.empty() || std::exchange(is_checking_, true)) return;
  loop_.after(kDeliveryCheckInterval, lifetime_.guard([this] { check(); }));
}

void LargePacketWatch::check() {
  is_checking_ = false;
  absl::erase_if(sending_, [this](Link* link) {
    if (link->stream() == nullptr) return true;
    const Delivery delivery = delivery_on(*link->stream());
    if (delivery.timeouts < kTimeoutsToClose || !is_heard_in_ordinary_packets(link->peer().caller))
      return !delivery.is_pending && link->queued_bytes() == 0;
    reset_on_close(*link->stream());
    link->close({Code::kUnreachable, "the link to it loses large packets"});
    return true;
  });
  check_later();
}

bool LargePacketWatch::is_heard_in_ordinary_packets(const Caller& peer) const {
  return std::ranges::any_of(links_, [&](const auto& entry) {
    const Link& link = *entry.first;
    const Caller& other = link.peer().caller;
    return other.address == peer.address && other.client == peer.client &&
           link.peer().lane == Lane::kControl && link.stream() != nullptr &&
           delivery_on(*link.stream()).since_received < kHeardWithin;
  });
}

}  // namespace tarn::net
