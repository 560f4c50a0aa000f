// A node serves its own requests, and forwards those of its workers and of its neighbours.
#include <algorithm>

#include "net/grid.hpp"
#include "net/handover.hpp"
#include "net/intake.hpp"
#include "net/listener.hpp"
#include "net/peers.hpp"
#include "net/sockets.hpp"
#include "net/tcp.hpp"
#include "net/workers.hpp"

namespace tarn::net {
namespace {

// Well within a caller's usual patience, so that a request still arrives in time by another way.
constexpr Duration kLeastRelayPatience = std::chrono::milliseconds(400);
// A relay that is heard again this soon was only busy, and sending its calls again made that worse.
constexpr Duration kFalseAlarmTime = std::chrono::seconds(2);
constexpr Duration kMostRelayPatience = 4 * kLeastRelayPatience;
constexpr Duration kRelayCheckInterval = std::chrono::seconds(1);
// After this many relays a request goes direct. Nodes whose lists differ might pass it in circles.
constexpr std::uint8_t kMaxDetours = 6;

// For a node in a grid and all of its workers together. Some are kept for replication and clients.
constexpr std::size_t kMaxConnections = 96;
constexpr std::size_t kConnectionsOffTheGrid = 14;
constexpr std::size_t kMaxShortcutsWithoutGrid = 1024;

class NodeEndpoint final : public EndpointAs<NodeTransport> {
 public:
  NodeEndpoint(EventLoop& loop, const Credentials& credentials, std::unique_ptr<Stream> socket,
               std::uint64_t memory_bytes)
      : EndpointAs(loop, credentials.self),
        id_(credentials.self.address.node),
        peers_(loop, *this, credentials),
        workers_(loop, *this, id_),
        intake_(memory_bytes),
        listener_(loop, std::move(socket), credentials,
                  {[this](const std::string& user, std::uint32_t generation) {
                     return check_key_(user, generation);
                   },
                   [this](ProgramId program, const Caller& caller) {
                     return has_room_for_shortcut() && workers_.admits(program, caller);
                   }},
                  [this](Connection connection) { welcome(std::move(connection)); }) {
    net::serve<OpenShortcut>(*this, [this](const Caller& caller, OpenShortcut wanted, Done<> done) {
      open_shortcut(caller, wanted, std::move(done));
    });
    net::receive<ShortcutClosed>(*this, [this](const Caller& caller, ShortcutClosed /*message*/) {
      if (is_own_worker(caller)) workers_.shortcut_closed(caller.address.program);
    });
    serve(kBranch, [this, &loop](const Caller& caller, Buffer payload, Responder respond) {
      serve_branch(loop, calling_as(caller), std::move(payload), std::move(respond));
    });
  }

  void set_nodes(std::vector<config::Node> nodes) override {
    grid_ = Grid(nodes.size());
    peers_.set_nodes(std::move(nodes));
  }

  std::uint16_t port() const override { return listener_.port(); }

  void attach_worker(ProgramId program, std::string user, WorkerSockets sockets) override {
    workers_.attach(program, user, std::move(sockets));
  }

  void detach_worker(ProgramId program, std::string reason) override {
    workers_.detach(program, std::move(reason));
  }

  std::size_t clients() const override { return client_links_.size(); }

  void on_client_closed(std::function<void(const Caller&)> hook) override {
    on_client_closed_ = std::move(hook);
  }

  void set_key_check(KeyCheck check_key) override {
    check_key_ = std::move(check_key);
    for (const auto& [link, owned] : links()) close_if_revoked(*link);
  }

 private:
  struct Relay {
    bool silent = false;
    Time fell_silent;
    Time checked;
  };

  void welcome(Connection connection) {
    if (connection.program != ProgramId{}) {
      // Its dialler sees it close, and goes through the nodes.
      if (has_room_for_shortcut()) std::ignore = workers_.hand_over(std::move(connection));
      return;
    }
    Peer& peer = connection.peer;
    const bool is_node = peer.caller.role == Caller::Role::kNode;
    if (is_node) peer.name = name_of(peer.caller.address);
    const auto link = add_link(peer);
    open_when_secure(loop(), *link, std::move(connection));
    if (is_node) return peers_.offer(link);
    const Caller& client = link->peer().caller;
    ++client_links_[{client.user, client.client}];
    close_if_revoked(*link);  // It may have been revoked during the handshake.
  }

  bool is_own_worker(const Caller& caller) const {
    return caller.role == Caller::Role::kWorker && caller.address.node == id_;
  }

  bool has_room_for_shortcut() const {
    const std::size_t shortcuts = workers_.shortcuts() + peers_.shortcuts_being_dialled();
    if (!grid_.has_relays()) return shortcuts < kMaxShortcutsWithoutGrid;
    const std::size_t foreseen = 2 * grid_.most_neighbours() + kConnectionsOffTheGrid;
    return shortcuts + std::max(links().size(), foreseen) < kMaxConnections;
  }

  void open_shortcut(const Caller& caller, OpenShortcut wanted, Done<> done) {
    if (!is_own_worker(caller) || wanted.lane > Lane::kBulk) {
      return done(fault(Code::kInvalid, "only a node's own worker may ask it for a shortcut"));
    }
    if (!has_room_for_shortcut()) return done(fault(Code::kLimit, "no shortcut is left"));
    peers_.dial_shortcut(wanted.node, wanted.lane, {caller.address.program, caller.user},
                         [this, done = std::move(done)](Result<Connection> connection) {
                           const Status status = connection.ok()
                                                     ? workers_.hand_over(std::move(*connection))
                                                     : connection.status();
                           status.ok() ? done(Nothing{}) : done(status);
                         });
  }

  void close_if_revoked(Link& link) const {
    const Peer& peer = link.peer();
    if (peer.caller.role != Caller::Role::kClient) return;
    if (const Status valid = check_key_(peer.caller.user, peer.generation); !valid.ok())
      link.close(valid);
  }

  Status link_closed(Link& link, const Status& cause) override {
    const Caller& peer = link.peer().caller;
    if (peer.role == Caller::Role::kWorker) return workers_.link_closed(link, cause);
    if (peer.role == Caller::Role::kClient && --client_links_[{peer.user, peer.client}] == 0) {
      client_links_.erase({peer.user, peer.client});
      if (on_client_closed_) on_client_closed_(peer);
    }
    return Endpoint::link_closed(link, cause);
  }

  void receive(Link& link, CallNumber call, Envelope envelope) override {
    const Request& request = envelope.request;
    if (request.to != self().address) return forward(link, call, std::move(envelope));
    Responder respond = responder_for(link, call);
    if (link.peer().caller.role != Caller::Role::kNode && request.lane == Lane::kBulk &&
        goes_direct(request.method)) {
      respond = intake_.count(link, size_of(request.payload), std::move(respond));
    }
    handle(std::move(envelope), std::move(respond));
  }

  void route(CallNumber call, Envelope envelope) override {
    const Address to = envelope.request.to;
    if (to == self().address) return deliver(call, std::move(envelope));
    const NodeId next = to.node == id_ ? id_ : next_node(envelope);
    if (next != to.node) return relay(next, call, std::move(envelope));
    const auto link =
        next == id_ ? workers_.link_for(envelope) : peers_.link_to(next, envelope.request.lane);
    link.ok() ? transmit(**link, call, std::move(envelope)) : refuse(call, link.status());
  }

  // The first step through the grid that is not silent; or else the destination itself.
  NodeId next_node(const Envelope& envelope) {
    const NodeId destination = envelope.request.to.node;
    if (!grid_.has_relays() || goes_direct(envelope.request.method) ||
        envelope.detours >= kMaxDetours) {
      return destination;
    }
    const auto from = peers_.rank_of(id_);
    const auto to = peers_.rank_of(destination);
    if (!from || !to) return destination;
    for (const std::size_t step : grid_.steps(*from, *to)) {
      const NodeId node = peers_.nodes()[step].id;
      if (node == destination || !relays_[node].silent) return node;
      check(node);
    }
    return destination;
  }

  // The request is kept until it is answered, to be sent another way if the relay is lost.
  void relay(NodeId node, CallNumber call, Envelope envelope) {
    ++envelope.detours;
    Link& link = **peers_.link_to(node, envelope.request.lane);
    if (call == kOneWay) {
      check(node);  // No missing reply would show that the relay is silent.
      return transmit(link, kOneWay, std::move(envelope));
    }
    const CallNumber leg = calls().add(
        {{node}, true}, {relay_patience_},
        [this, call](Result<Buffer> result) { calls().answer(call, nullptr, std::move(result)); },
        [this, node, call, envelope] {
          note_silence(node);
          if (calls().contains(call)) route(call, envelope);
        });
    transmit(link, leg, std::move(envelope));
  }

  void check(NodeId node) {
    const Time now = loop().now();
    if (now - relays_[node].checked < kRelayCheckInterval) return;
    relays_[node].checked = now;
    ping({{node}, true}, {relay_patience_}, [this, node](const Result<Buffer>& pong) {
      pong.ok() ? note_answer(node) : note_silence(node);
    });
  }

  void note_silence(NodeId node) {
    Relay& relay = relays_[node];
    if (!std::exchange(relay.silent, true)) relay.fell_silent = loop().now();
  }

  void note_answer(NodeId node) {
    Relay& relay = relays_[node];
    if (std::exchange(relay.silent, false) && loop().now() - relay.fell_silent < kFalseAlarmTime) {
      relay_patience_ = std::min(2 * relay_patience_, kMostRelayPatience);
    }
  }

  // In a large cluster, connections that a burst of direct traffic made must not add up.
  void tidy() override {
    Endpoint::tidy();
    if (!grid_.has_relays()) return;
    relay_patience_ = std::max(relay_patience_ * 3 / 4, kLeastRelayPatience);
    for (const auto& [link, owned] : links()) {
      const Caller& peer = link->peer().caller;
      if (peer.role == Caller::Role::kNode && link->was_idle() &&
          !is_neighbour(peer.address.node)) {
        link->retire();
      }
    }
  }

  bool is_neighbour(NodeId node) const {
    const auto from = peers_.rank_of(id_);
    const auto to = peers_.rank_of(node);
    return from && to && std::ranges::count(grid_.steps(*from, *to), *to) > 0;
  }

  std::string name_of(Address address) const override { return peers_.name_of(address); }

  NodeId id_;
  Peers peers_;
  Workers workers_;
  Intake intake_;
  Grid grid_{0};
  absl::flat_hash_map<NodeId, Relay> relays_;
  Duration relay_patience_ = kLeastRelayPatience;
  absl::flat_hash_map<std::pair<std::string, std::uint64_t>, int> client_links_;
  std::function<void(const Caller&)> on_client_closed_;
  KeyCheck check_key_ = [](const std::string&, std::uint32_t) { return Status{}; };
  Listener listener_;
};

}  // namespace

Result<std::unique_ptr<NodeTransport>> make_node_transport(EventLoop& loop,
                                                           const config::Cluster& cluster,
                                                           NodeId self, const config::NodeKey& key,
                                                           ConnectionOptions options) {
  const auto own = std::ranges::find(cluster.nodes, self, &config::Node::id);
  if (own == cluster.nodes.end()) {
    return fault(Code::kInvalid, "the cluster has no node {}; check cluster.toml", number(self));
  }
  const bool among_other_hosts = std::ranges::any_of(
      cluster.nodes, [&own](const config::Node& node) { return node.host != own->host; });
  auto socket = listen_on(loop, *own, among_other_hosts);
  if (!socket.ok()) return socket.status();
  const Credentials credentials{.cluster = cluster.id,
                                .self = {.role = Caller::Role::kNode, .address = {self}},
                                .secret = key.secret,
                                .options = std::move(options)};
  std::unique_ptr<NodeTransport> node =
      std::make_unique<NodeEndpoint>(loop, credentials, std::move(*socket), cluster.memory_bytes);
  node->set_nodes(cluster.nodes);
  return node;
}

}  // namespace tarn::net
