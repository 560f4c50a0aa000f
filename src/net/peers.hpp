// The cluster's nodes, and the links to them, which are made when first needed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>
#include <optional>
#include <vector>

#include "net/back_off.hpp"
#include "net/endpoint.hpp"
#include "net/handshake.hpp"

namespace tarn::net {

inline constexpr std::size_t kSaveLinksToPeer = 4;

class Peers {
 public:
  Peers(EventLoop& loop, Endpoint& endpoint, Credentials credentials)
      : loop_(loop), endpoint_(endpoint), credentials_(std::move(credentials)) {}

  void set_nodes(std::vector<config::Node> nodes);

  // In order of id. A node's rank is its position here.
  const std::vector<config::Node>& nodes() const { return nodes_; }
  std::optional<std::size_t> rank_of(NodeId node) const;
  std::string name_of(Address address) const;

  // Fails if there is no such node. A node also fails for a while after its dials there have.
  // Only the lane for saves has more than one link, which `index` tells apart.
  Result<Link*> link_to(NodeId node, Lane lane, std::size_t index = 0);

  // One connection seldom fills the link to another machine, so large saves have several. This is
  // the open one with the least waiting, or null. It dials those that are missing.
  Link* best_save_link(NodeId node);

  // Whether there is an open control link, which either end may have made.
  bool is_connected(NodeId node) const { return control_stream(node) != nullptr; }

  // Makes a connection that `node` will hand to a worker. `done` may run at once.
  void dial_shortcut(NodeId node, Lane lane, Shortcut shortcut, Done<Connection> done);
  std::size_t shortcuts_being_dialled() const { return dialling_.size(); }

  // Takes a link that another node made, so that one connection serves both directions. Those for
  // saves serve one, so that their replies wait behind no blobs.
  void offer(const std::shared_ptr<Link>& link);

 private:
  struct Slot {
    std::weak_ptr<Link> link;
    bool dialled = false;
    std::weak_ptr<Link> spare;  // The peer's, in case this end's can't be made.
    BackOff back_off;

    std::shared_ptr<Link> best() const;  // Null if neither is usable.
  };

  std::shared_ptr<void> dial(const config::Node& node, Lane lane, Shortcut shortcut,
                             Done<Connection> done);
  void note_dial(const Peer& peer, std::size_t index, const Status& outcome);
  void retry_large_packets_later(Link& link);
  bool is_same_copy(std::uint64_t home);
  const Stream* control_stream(NodeId node) const;
  Slot& slot_for(NodeId node, Lane lane, std::size_t index = 0) {
    return slots_[node].at(static_cast<std::size_t>(lane) + index);
  }

  EventLoop& loop_;
  Endpoint& endpoint_;
  Credentials credentials_;
  std::vector<config::Node> nodes_;
  absl::flat_hash_map<NodeId, std::array<Slot, 2 + kSaveLinksToPeer>> slots_;
  std::list<std::shared_ptr<void>> dialling_;
  std::size_t save_turn_ = 0;
  bool was_admitted_ = false;  // By any node.
  std::uint64_t first_home_ = 0;
};

}  // namespace tarn::net
