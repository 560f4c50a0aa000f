// An endpoint that connects to nodes, and goes round a cut link to one.
#pragma once

#include <algorithm>

#include "net/endpoint.hpp"
#include "net/peers.hpp"
#include "net/reachability.hpp"

namespace tarn::net {

// After this many relays a request goes direct. Nodes whose lists differ might pass it in circles.
inline constexpr std::uint8_t kMaxDetours = 6;

template <class Interface>
class RoutingEndpoint : public EndpointAs<Interface>, protected Reachability::Owner {
 protected:
  // A client's `id` is no node's.
  RoutingEndpoint(EventLoop& loop, const Credentials& credentials, NodeId id)
      : EndpointAs<Interface>(loop, credentials.self),
        peers_(loop, *this, credentials),
        reachability_(loop, *this, id) {}

  void set_peers(std::vector<config::Node> nodes) {
    has_several_machines_ = std::ranges::adjacent_find(nodes, std::not_equal_to(),
                                                       &config::Node::machine) != nodes.end();
    peers_.set_nodes(std::move(nodes));
  }

  // A transfer that is under way might take minutes. Whoever made it will choose again.
  void set_aside(std::vector<NodeId> nodes) {
    // One sound connection gets a node taken back, while TCP may keep the others slow for long.
    for (const NodeId node : this->avoided())
      if (std::ranges::count(nodes, node) == 0) this->close_held_back_links(node);
    std::vector<NodeId> newly = nodes;
    std::erase_if(newly, [this](NodeId node) { return this->avoids(node); });
    this->avoid(std::move(nodes));
    for (const NodeId node : newly) {
      this->calls().lose_transfers(
          {node}, fault(Code::kUnreachable, "{} has been set aside as slow", name_of({node})));
    }
  }

  void note_frame(const Link& link, const Header& header) override {
    const Caller& peer = link.peer().caller;
    if (peer.role == Caller::Role::kNode)
      reachability_.heard(peer.address.node, header.kind != FrameKind::kRequest, link.peer().lane);
  }

  void ping_through(NodeId first, NodeId to, Method method, Duration patience,
                    Done<Buffer> done) override {
    const CallNumber call =
        this->calls().add({{to}, true}, {kUnwatched.patience, patience}, std::move(done));
    const auto link = peers_.link_to(first, Lane::kControl);
    if (!link.ok()) return this->refuse(call, link.status());
    this->transmit(**link, call,
                   {this->self(), {{to}, method, Lane::kControl, full_ping()}, kMaxDetours});
  }

  const std::vector<config::Node>& members() const override { return peers_.nodes(); }
  bool has_several_machines() const override { return has_several_machines_; }
  std::string name_of(Address address) const override { return peers_.name_of(address); }

  Peers peers_;
  Reachability reachability_;

 private:
  bool has_several_machines_ = false;
};

}  // namespace tarn::net
