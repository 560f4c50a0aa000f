// Keeps what goes to the log, such as single elements, patches and attributes, from filling the
// disks.
#pragma once

#include <map>

#include "net/transport.hpp"
#include "store/blobs/service.hpp"
#include "store/blocks/options.hpp"
#include "store/replication/host.hpp"

namespace tarn::blocks {

// From a node to its peers, at each tick while it is short of room, and once when it no longer is.
struct RoomLeft {
  static constexpr net::Method kMethod = 332;
  static constexpr net::Lane kLane = net::Lane::kControl;
  storage::Room room = storage::Room::kAmple;
  TARN_FIELDS(room)
};

class RoomGuard {
 public:
  RoomGuard(NodeId self, net::Transport& transport, replication::Host& host, blobs::Service& blobs);

  void tick();
  // An entry of this size has been logged.
  void count(std::size_t bytes);
  // kNoSpace unless most of the group's voters have room for a write after which its patches may
  // hold `patched` elements. Without room for blobs, patches can't be folded.
  Status admit(GroupId group, std::size_t patched) const;
  // The same for any entry, after which the group's saved state is, or is not, still tiny.
  Status admit_entry(GroupId group, bool stays_tiny) const;

 private:
  struct Report {
    storage::Room room = storage::Room::kAmple;
    Ticks age = 0;
  };

  void measure();
  void tell_peers();

  NodeId self_;
  net::Transport& transport_;
  replication::Host& host_;
  blobs::Service& blobs_;
  storage::Room own_ = storage::Room::kAmple;
  std::map<NodeId, Report> peers_;  // Those that are short of room.
  std::size_t logged_ = 0;          // Since the last measurement began.
  bool measuring_ = false;
};

}  // namespace tarn::blocks
