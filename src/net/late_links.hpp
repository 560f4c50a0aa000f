// Which nodes a client reaches much sooner through another node than over its own link.
//
// Nodes time only their links to each other, so no verdict of theirs covers such a link. It pings
// only a node whose answers are slow, and has no I/O of its own.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "net/reachability.hpp"

namespace tarn::net {

class LateLinks {
 public:
  LateLinks(Scheduler& loop, Reachability::Owner& owner, Reachability& reachability)
      : loop_(loop), owner_(owner), reachability_(reachability) {}

  void called(NodeId node, CallNumber call);
  void answered(NodeId node, CallNumber call);

  std::optional<NodeId> way_round(NodeId node) const;

 private:
  struct Peer {
    // The first call since the last tick.
    CallNumber sample = kOneWay;
    Time sampled;
    bool was_prompt = false;

    int idle_ticks = 0;
    bool is_raced = false;
    bool was_late = false;  // Its last ping.
    int lead = 0;           // Races that ways round have won, less those that they have lost.
    std::optional<NodeId> through;
  };

  void tick();
  void race(NodeId node);
  static void judge(Peer& peer, Duration direct, std::optional<NodeId> through,
                    std::optional<Duration> round);

  Scheduler& loop_;
  Reachability::Owner& owner_;
  Reachability& reachability_;
  absl::flat_hash_map<NodeId, Peer> peers_;
  bool ticking_ = false;
  Lifetime lifetime_;
};

}  // namespace tarn::net
