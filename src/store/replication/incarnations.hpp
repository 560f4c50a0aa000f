// Recovery takes a replica's earlier incarnation for dead. But a machine that hung may wake after
// its node was started elsewhere, so each replica hears only one incarnation of each peer.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "store/replication/messages.hpp"

namespace tarn::replication {

class Incarnations {
 public:
  // Whether to hear a message. Only one that `introduces` its sender displaces another, for good.
  bool admit(NodeId node, Incarnation sender, bool introduces) {
    Peer& peer = peers_[node];
    if (sender == 0 || sender == peer.heard) return true;
    if (peer.heard != 0 && (!introduces || std::ranges::count(peer.displaced, sender) > 0))
      return false;
    peer.displaced.push_back(std::exchange(peer.heard, sender));
    if (peer.displaced.size() > kRemembered) peer.displaced.erase(peer.displaced.begin());
    return true;
  }

 private:
  // Their late queries would only make the present one recover again.
  static constexpr std::size_t kRemembered = 8;

  struct Peer {
    Incarnation heard = 0;
    std::vector<Incarnation> displaced;
  };
  std::map<NodeId, Peer> peers_;
};

}  // namespace tarn::replication
