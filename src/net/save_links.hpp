// The connections on which a node sends large saves to other machines.
//
// Each peer has several, as one seldom fills a link. Together they keep to a SavePace. They only
// save time: a request takes the bulk lane while none is open.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/outflow.hpp"
#include "net/peers.hpp"
#include "net/save_pace.hpp"
#include "net/weakly.hpp"

namespace tarn::net {

class SaveLinks {
 public:
  SaveLinks(Scheduler& loop, Peers& peers) : loop_(loop), peers_(peers) {}

  // The open one with the least waiting, or null. It dials those that are missing.
  Link* link_to(NodeId node);

  // Is told of all else that goes to other nodes and to clients: what the node sends, and what its
  // workers' shortcuts have delivered.
  void note_other_use(const Link& link);
  void note_workers_delivered(std::uint64_t bytes) { workers_bytes_ += bytes; }

  void forget(Link& link);

 private:
  void use(Link& link);
  void tick();
  void set_limits(std::size_t busy_links);

  Scheduler& loop_;
  Peers& peers_;
  absl::flat_hash_map<Link*, std::optional<double>> limits_;
  Outflow saves_;
  Outflow others_;
  std::uint64_t workers_bytes_ = 0;  // Since the last tick.
  SavePace pace_;
  std::size_t turn_ = 0;
  std::optional<Time> ticked_;  // Empty while no save is under way.
  Lifetime lifetime_;
};

}  // namespace tarn::net
