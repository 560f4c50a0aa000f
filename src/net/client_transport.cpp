// A client connects straight to each node that it calls, and to the workers that it calls often.
// If its link to a node is cut or late, another node passes its calls on.
#include <algorithm>

#include "base/os/process.hpp"
#include "net/late_links.hpp"
#include "net/routing_endpoint.hpp"
#include "net/shortcuts.hpp"
#include "net/sockets.hpp"

namespace tarn::net {
namespace {

constexpr Duration kLongestWaitForDescriptor = std::chrono::seconds(2);
constexpr NodeId kNoNode{UINT32_MAX};

// In an outage every waiting call asks at each try, and a look takes 16 system calls.
bool lacks_descriptors() {
  constexpr Duration kBetweenLooks = std::chrono::milliseconds(250);
  static std::atomic<Time> next_look{};
  const Time now = std::chrono::steady_clock::now();
  if (now < next_look.load()) return false;
  if (!os::check_spare_descriptors().ok()) return true;
  next_look = now + kBetweenLooks;
  return false;
}

class ClientEndpoint final : public RoutingEndpoint<ClientTransport> {
 public:
  ClientEndpoint(EventLoop& loop, const Credentials& credentials)
      : RoutingEndpoint(loop, credentials, kNoNode),
        late_links_(loop, *this, reachability_),
        shortcuts_([this](Address to, Lane lane) { dial_shortcut(to, lane); }) {}

  void set_avoided(std::vector<NodeId> nodes) override { set_aside(std::move(nodes)); }
  void set_nodes(std::vector<config::Node> nodes) override {
    nodes_ = std::move(nodes);
    for (const config::Node& node : nodes_) newest_ = std::max(newest_, std::optional(node.id));
    list_peers();
  }
  void set_seeds(std::vector<config::Node> seeds) override {
    seeds_ = std::move(seeds);
    list_peers();
  }
  bool is_time_to_give_up(Duration spent, Duration deadline) const override {
    return spent >= deadline || (spent >= kLongestWaitForDescriptor && lacks_descriptors());
  }

 private:
  // IDs only grow, so a seed that is no newer than some member has been is listed or has left.
  void list_peers() {
    std::vector<config::Node> peers = nodes_;
    std::ranges::copy_if(seeds_, std::back_inserter(peers),
                         [this](const config::Node& seed) { return newest_ < seed.id; });
    set_peers(std::move(peers));
  }

  void route(CallNumber call, Envelope envelope) override {
    const NodeId node = envelope.request.to.node;
    // Nodes on one machine are behind one link.
    if (has_several_machines()) late_links_.called(node, call);
    std::optional<NodeId> detour = reachability_.detour_to(node);
    if (!detour) detour = late_links_.way_round(node);
    if (Link* shortcut = detour ? nullptr : shortcuts_.link_for(envelope.request)) {
      return transmit_or_reroute(*shortcut, call, std::move(envelope));
    }
    if (has_several_machines())
      reachability_.sent(node, call != kOneWay && !detour, envelope.request.lane);
    if (!detour) shortcuts_.count(envelope.request.to, envelope.request);
    const auto link = peers_.link_to(detour.value_or(node), envelope.request.lane);
    link.ok() ? transmit(**link, call, std::move(envelope)) : refuse(call, link.status());
  }

  void note_frame(const Link& link, const Header& header) override {
    RoutingEndpoint::note_frame(link, header);
    late_links_.answered(link.peer().caller.address.node, header.call);
  }

  void dial_shortcut(Address to, Lane lane) {
    peers_.dial_shortcut(to.node, lane, {to.program}, [this](Result<Connection> connection) {
      if (!connection.ok()) return shortcuts_.refused();
      const auto link = add_link(connection->peer);
      open_when_secure(loop(), *link, std::move(*connection));
      shortcuts_.add(link);
    });
  }

  // If the node's machine has restarted, its other connections are dead too, and each would
  // otherwise fail a call long after the node is back.
  Status link_closed(Link& link, const Status& cause) override {
    const Caller& peer = link.peer().caller;
    if (peer.role == Caller::Role::kNode && link.peer().lane == Lane::kControl) {
      for (const auto& [other, owned] : links())
        if (other->peer().caller.address.node == peer.address.node &&
            other->peer().lane == Lane::kBulk)
          other->close(cause);
    }
    // This machine may have begun to lose large packets. A new connection's handshake shows that
    // sooner than a call that stalls on each old one in turn.
    if (link.has_large_packets() && !link.is_retired()) {
      for (const auto& [other, owned] : links())
        if (other->has_large_packets() && other->usable()) other->retire();
    }
    return Endpoint::link_closed(link, cause);
  }

  void tidy() override {
    Endpoint::tidy();
    shortcuts_.tidy();
  }

  void abandon_links(NodeId node) override {
    for (const auto role : {Caller::Role::kNode, Caller::Role::kWorker}) close_links_to(node, role);
  }

  bool are_neighbours(NodeId /*one*/, NodeId /*other*/) const override { return true; }

  std::vector<config::Node> nodes_;
  std::optional<NodeId> newest_;  // Of all that have been among them.
  std::vector<config::Node> seeds_;
  LateLinks late_links_;
  Shortcuts shortcuts_;
};

}  // namespace

std::unique_ptr<ClientTransport> make_client_transport(EventLoop& loop,
                                                       const config::Cluster& cluster,
                                                       const config::ClientKey& key,
                                                       ConnectionOptions options) {
  const Caller self{.role = Caller::Role::kClient, .user = key.user, .client = loop.random() | 1U};
  auto client = std::make_unique<ClientEndpoint>(
      loop,
      Credentials{cluster.id, self, key.generation, key.secret, std::move(options), cluster.home});
  client->set_seeds(cluster.nodes);
  return client;
}

}  // namespace tarn::net
