#include "store/blocks/room.hpp"

#include <fmt/ranges.h>

#include <set>

#include "store/replication/membership.hpp"

namespace tarn::blocks {
namespace {

using storage::Room;

constexpr Ticks kReportLasts = 4;
constexpr std::size_t kMeasureAfterBytes = std::size_t{256} << 10;
// So many that counters go on working, and so few that the group's saved state stays tiny.
constexpr std::size_t kPatchedWhenFull = 4096;

}  // namespace

RoomGuard::RoomGuard(NodeId self, net::Transport& transport, replication::Host& host,
                     blobs::Service& blobs)
    : self_(self), transport_(transport), host_(host), blobs_(blobs) {
  net::receive<RoomLeft>(transport, [this](const net::Caller& caller, RoomLeft left) {
    if (caller.role == net::Caller::Role::kNode) peers_[caller.address.node] = {left.room};
  });
}

void RoomGuard::tick() {
  for (auto& [node, report] : peers_) ++report.age;
  std::erase_if(peers_, [](const auto& item) { return item.second.age > kReportLasts; });
  measure();
}

void RoomGuard::count(std::size_t bytes) {
  logged_ += storage::round_up_to_page(bytes);
  if (logged_ >= kMeasureAfterBytes) measure();
}

void RoomGuard::measure() {
  if (std::exchange(measuring_, true)) return;
  logged_ = 0;
  blobs_.store().measure_room([this](Room room) {
    measuring_ = false;
    if (std::exchange(own_, room) != Room::kAmple || room != Room::kAmple) tell_peers();
  });
}

void RoomGuard::tell_peers() {
  std::set<NodeId> peers;
  for (const replication::ReplicaStatus& replica : host_.status())
    peers.insert(replica.members.voters.begin(), replica.members.voters.end());
  peers.erase(self_);
  for (const NodeId peer : peers) transport_.send(net::request({peer}, RoomLeft{own_}));
}

Status RoomGuard::admit(GroupId group, std::size_t patched) const {
  return admit_entry(group, patched <= kPatchedWhenFull);
}

Status RoomGuard::admit_entry(GroupId group, bool stays_tiny) const {
  if (own_ == Room::kAmple && peers_.empty()) return {};
  const Room least = stays_tiny ? Room::kFull : Room::kAmple;
  std::set<std::uint32_t> full;
  const bool has_room = replication::most_voters(host_.members(group), [&](NodeId voter) {
    const auto report = peers_.find(voter);
    const Room room = report != peers_.end() ? report->second.room : Room::kAmple;
    if ((voter == self_ ? own_ : room) <= least) return true;
    full.insert(number(voter));
    return false;
  });
  if (has_room || full.empty()) return {};
  return fault(
      Code::kNoSpace,
      "the disks of nodes {} are full. Nothing was saved; remove arrays that are no longer "
      "needed, or add disk",
      fmt::join(full, " and "));
}

}  // namespace tarn::blocks
