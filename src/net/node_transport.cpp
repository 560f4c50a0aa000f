// A node serves its own requests, and forwards those of its workers and of its neighbours.
#include <unistd.h>

#include <algorithm>

#include "net/grid.hpp"
#include "net/handover.hpp"
#include "net/has_heard.hpp"
#include "net/intake.hpp"
#include "net/listener.hpp"
#include "net/routing_endpoint.hpp"
#include "net/sockets.hpp"
#include "net/tcp.hpp"
#include "net/workers.hpp"

namespace tarn::net {
namespace {

constexpr Duration kPatienceInDoubt = std::chrono::milliseconds(20);

// For all of a node's workers together. A busy one's buffers take a quarter of this memory.
constexpr std::size_t kMemoryPerShortcut = std::size_t{1} << 20;
constexpr std::size_t kFewestShortcuts = 128;
constexpr std::size_t kMostShortcuts = 8192;

// A worker inherits its node's limit on descriptors, and needs some for other things.
std::size_t most_shortcuts(std::uint64_t memory_bytes) {
  const std::size_t fitting =
      memory_bytes == 0 ? kMostShortcuts : memory_bytes / kMemoryPerShortcut;
  return std::min<std::size_t>(std::clamp(fitting, kFewestShortcuts, kMostShortcuts),
                               sysconf(_SC_OPEN_MAX) / 2);
}

class NodeEndpoint final : public RoutingEndpoint<NodeTransport> {
 public:
  NodeEndpoint(EventLoop& loop, const Credentials& credentials, std::unique_ptr<Stream> socket,
               std::uint64_t memory_bytes)
      : RoutingEndpoint(loop, credentials, credentials.self.address.node),
        id_(credentials.self.address.node),
        workers_(loop, *this, id_),
        intake_(memory_bytes),
        most_shortcuts_(most_shortcuts(memory_bytes)),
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
    net::receive<ShortcutTraffic>(*this, [this](const Caller& caller, ShortcutTraffic message) {
      if (!is_own_worker(caller)) return;
      std::ranges::transform(sent_.bytes, message.sent.bytes, sent_.bytes.begin(), std::plus());
      for (const std::uint64_t bytes : message.sent.bytes) bytes_carried_ += bytes;
    });
    serve(kDetourPing, [this](const Caller& caller, const Buffer&, const Responder& respond) {
      if (caller.role == Caller::Role::kNode) reachability_.check(caller.address.node);
      respond(Payload{});
    });
    serve(kCallBack, [this](const Caller& caller, const Buffer&, const Responder& respond) {
      if (caller.role != Caller::Role::kNode)
        return respond(fault(Code::kDenied, "only nodes are called back"));
      std::ignore = peers_.link_to(caller.address.node, Lane::kBulk);
      respond(Payload{});
    });
    net::serve<DoubtRelay>(*this, [this](const Caller& caller, DoubtRelay doubt, auto done) {
      if (grid_.has_relays() && is_neighbour(doubt.node)) check_relay(doubt.node);
      if (grid_.has_relays() && caller.role != Caller::Role::kNode) warn_neighbours_of(doubt.node);
      done(Nothing{});
    });
    net::serve<HasHeard>(*this, [this](const Caller&, HasHeard question, auto done) {
      done(has_heard(question.node, Duration(question.lately_ns)));
    });
    serve(kBranch, [this, &loop](const Caller& caller, Buffer payload, Responder respond) {
      if (is_cut_off()) return respond(fault(Code::kUnreachable, "it is cut off from its peers"));
      serve_branch(loop, calling_as(caller), std::move(payload), std::move(respond));
    });
  }

  void set_nodes(std::vector<config::Node> nodes) override {
    grid_ = Grid(nodes.size());
    set_peers(std::move(nodes));
  }

  void set_avoided(std::vector<NodeId> nodes) override { set_aside(std::move(nodes)); }

  std::uint16_t port() const override { return listener_.port(); }

  void attach_worker(ProgramId program, std::string user, WorkerSockets sockets) override {
    workers_.attach(program, user, std::move(sockets));
  }

  void detach_worker(ProgramId program, Status why) override {
    workers_.detach(program, std::move(why));
  }

  std::vector<Unreachable> unreachable() const override { return reachability_.unreachable(); }
  bool is_cut_off() const override { return reachability_.is_cut_off(); }

  bool has_heard(NodeId node, Duration lately) const override {
    const auto heard = heard_at_.find(node);
    return heard != heard_at_.end() && loop().now() - heard->second < lately;
  }

  Traffic sent() const override { return sent_; }
  std::uint64_t bytes_carried() const override { return bytes_carried_; }

  std::size_t clients() const override { return client_links_.size(); }

  void on_client_closed(std::function<void(const Caller&)> hook) override {
    on_client_closed_ = std::move(hook);
  }

  void set_key_check(KeyCheck check_key) override {
    check_key_ = std::move(check_key);
    for (const auto& [link, owned] : links()) close_if_revoked(*link);
  }

 private:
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
    return workers_.shortcuts() + peers_.shortcuts_being_dialled() < most_shortcuts_;
  }

  void open_shortcut(const Caller& caller, OpenShortcut wanted, Done<> done) {
    if (!is_own_worker(caller) || wanted.lane > Lane::kBulk) {
      return done(fault(Code::kInvalid, "only a node's own worker may ask it for a shortcut"));
    }
    if (!has_room_for_shortcut()) return done(fault(Code::kLimit, "no shortcut is left"));
    if (reachability_.is_silent(wanted.node))
      return done(fault(Code::kUnreachable, "{} is silent", name_of({wanted.node})));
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
    if (peer.role == Caller::Role::kNode && link.peer().lane == Lane::kControl &&
        !peers_.is_connected(peer.address.node))
      close_save_links(peer.address.node, cause);
    // A firewall may let it call out, and let nobody in.
    if (peer.role == Caller::Role::kNode && link.peer().lane == Lane::kBulk && !link.was_opened() &&
        peers_.is_connected(peer.address.node))
      send({peer.address, kCallBack});
    return Endpoint::link_closed(link, cause);
  }

  // If its machine has restarted, each would otherwise fail a copy long after it is back.
  void close_save_links(NodeId node, const Status& cause) {
    for (const auto& [link, owned] : links())
      if (link->peer().lane == Lane::kSaves && link->peer().caller.address.node == node)
        link->close(cause);
  }

  void receive(Link& link, CallNumber call, Envelope envelope) override {
    const Request& request = envelope.request;
    if (request.to != self().address) return forward(link, call, std::move(envelope));
    if (request.method == kDetourPing && envelope.caller.role == Caller::Role::kNode)
      reachability_.note_detour_from(envelope.caller.address.node, link.peer().caller.address.node);
    Responder respond = responder_for(link, call, request.method);
    if (link.peer().caller.role != Caller::Role::kNode && request.lane == Lane::kBulk &&
        goes_direct(request.method)) {
      respond = intake_.count(link, size_of(request.payload), std::move(respond));
    }
    handle(std::move(envelope), std::move(respond));
  }

  void note_sent(const Link& link, Method method, std::size_t bytes) override {
    if (link.peer().caller.role == Caller::Role::kNode) sent_[kind_of(method)] += bytes;
    note_carried(link.peer(), method, bytes);
  }

  void note_frame(const Link& link, const Header& header) override {
    RoutingEndpoint::note_frame(link, header);
    if (link.peer().caller.role == Caller::Role::kNode)
      heard_at_[link.peer().caller.address.node] = loop().now();
    note_carried(link.peer(), header.method, sizeof header + header.payload_bytes);
  }

  void note_carried(const Peer& peer, Method method, std::size_t bytes) {
    if (peer.caller.role != Caller::Role::kWorker && method != kLinkProbe &&
        (peer.lane != Lane::kControl || kind_of(method) == TrafficKind::kWorkers))
      bytes_carried_ += bytes;
  }

  void route(CallNumber call, Envelope envelope) override {
    const Address to = envelope.request.to;
    if (to == self().address) return deliver(call, std::move(envelope));
    if (to.node == id_) {
      const auto link = workers_.link_for(envelope);
      return link.ok() ? transmit(**link, call, std::move(envelope)) : refuse(call, link.status());
    }
    const NodeId next = next_node(envelope);
    if (!is_anothers_search(envelope)) reachability_.presume(next);
    const std::optional<NodeId> detour = reachability_.detour_to(next);
    const std::uint8_t detours = envelope.detours;
    if (next != to.node) return relay(next, detours + 1, call, std::move(envelope));
    if (!detour) return transmit_to(next, call, std::move(envelope));
    if (!is_anothers_search(envelope)) reachability_.sent(next, false);
    if (detours < kMaxDetours) return relay(*detour, kMaxDetours, call, std::move(envelope));
    refuse(call, fault(Code::kUnreachable, "the link to {} is cut", name_of({next})));
  }

  // To watch its destination would mean searching for it too, through yet others. In the end every
  // node would seek every lost one, and keep the others doing so.
  static bool is_anothers_search(const Envelope& envelope) {
    return envelope.request.method == kDirectPing && envelope.detours == kMaxDetours;
  }

  Result<Link*> link_to(NodeId node, Lane lane) {
    if (Link* link = lane == Lane::kSaves ? peers_.best_save_link(node) : nullptr) return link;
    return peers_.link_to(node, std::min(lane, Lane::kBulk));
  }

  void transmit_to(NodeId node, CallNumber call, Envelope envelope, bool is_repeat = false) {
    const auto link = link_to(node, envelope.request.lane);
    if (!link.ok()) return refuse(call, link.status());
    // Watching a node keeps a connection to it, which a last resort is worth only beside a cut.
    if (!is_anothers_search(envelope) &&
        (goes_direct(envelope.request.method) || is_neighbour(node) || reachability_.has_detours()))
      reachability_.sent(node, call != kOneWay, envelope.request.lane);
    // A lost call between workers would cost a replay. The store just makes its calls again.
    // The other end may have closed the connection for a detour that this end has no need of.
    Calls::Reroute reroute;
    if (call != kOneWay && envelope.request.to.program != ProgramId{} &&
        envelope.request.to.node == node) {
      reroute = [this, node, call, envelope, is_repeat](const Status& cause) {
        if (reachability_.detour_to(node)) return route(call, envelope);
        is_repeat ? calls().lose(call, cause) : transmit_to(node, call, envelope, true);
      };
    }
    transmit(**link, call, std::move(envelope), std::move(reroute));
  }

  // The first step through the grid that is neither silent nor slow; or else another neighbour,
  // which has other steps. To go direct would give a node that all call a connection to each.
  NodeId next_node(const Envelope& envelope) {
    const NodeId destination = envelope.request.to.node;
    if (!grid_.has_relays() || goes_direct(envelope.request.method) ||
        envelope.detours >= kMaxDetours) {
      return destination;
    }
    const auto from = peers_.rank_of(id_);
    const auto to = peers_.rank_of(destination);
    if (!from || !to) return destination;
    const auto steps = grid_.steps(*from, *to);
    for (const std::size_t step : steps)
      if (step == *to || may_relay(step)) return peers_.nodes()[step].id;
    // Beside a cut, other neighbours have lost their steps too, and the request would go in
    // circles.
    if (envelope.detours > 0 || reachability_.has_detours()) return destination;
    const auto is_another = [&](std::size_t step) {
      return step != *from && std::ranges::count(steps, step) == 0;
    };
    std::optional<NodeId> unconnected;
    for (const std::size_t aside : grid_.neighbours(*from)) {
      if (std::ranges::none_of(grid_.steps(aside, *to), is_another) || !may_relay(aside)) continue;
      const NodeId node = peers_.nodes()[aside].id;
      if (peers_.is_connected(node)) return node;
      unconnected = unconnected.value_or(node);
    }
    return unconnected.value_or(destination);
  }

  bool may_relay(std::size_t rank) {
    const NodeId node = peers_.nodes()[rank].id;
    return !reachability_.is_silent(node) && !avoids(node);
  }

  // The request is kept until it is answered, to be sent another way if the relay is lost.
  void relay(NodeId node, std::uint8_t detours, CallNumber call, Envelope envelope) {
    CallNumber leg = kOneWay;
    if (call == kOneWay) {
      reachability_.check(node);  // No missing reply would show that the relay is silent.
    } else {
      leg = calls().add(
          {{node}, true}, {reachability_.patience()},
          [this, call](Result<Buffer> result) { calls().answer(call, nullptr, std::move(result)); },
          [this, node, call, envelope] {
            give_up_relay(node);
            if (calls().contains(call)) route(call, envelope);
          });
    }
    envelope.detours = detours;
    transmit_to(node, leg, std::move(envelope));
  }

  void warn_neighbours_of(NodeId node) {
    const auto rank = peers_.rank_of(node);
    if (!rank) return;
    for (const std::size_t neighbour : grid_.neighbours(*rank)) {
      const NodeId to = peers_.nodes()[neighbour].id;
      if (to != id_) send(request({to}, DoubtRelay{node}));
    }
  }

  // Whoever doubts it has done most of the waiting.
  void check_relay(NodeId node) {
    ping_through(node, node, kDirectPing, kPatienceInDoubt,
                 [this, node](const Result<Buffer>& reply) {
                   if (!reply.ok()) give_up_relay(node);
                 });
  }

  void give_up_relay(NodeId node) {
    reachability_.note_silence(node);
    if (std::exchange(is_giving_up_relay_, true)) return;
    calls().lose_legs({{node}, true});
    is_giving_up_relay_ = false;
  }

  void abandon_links(NodeId node) override {
    close_links_to(node, Caller::Role::kNode);
    for (const ProgramId program : workers_.programs())
      send(request({id_, program}, CloseShortcuts{node}));
  }

  // Connections that a save made, or in a large cluster a burst of direct traffic, must not add up.
  void tidy() override {
    Endpoint::tidy();
    for (const auto& [link, owned] : links()) {
      const Caller& peer = link->peer().caller;
      if (peer.role == Caller::Role::kNode && link->was_idle() &&
          (link->peer().lane == Lane::kSaves ||
           (grid_.has_relays() && !is_neighbour(peer.address.node)))) {
        link->retire();
      }
    }
  }

  bool is_neighbour(NodeId node) const { return are_neighbours(id_, node); }

  bool are_neighbours(NodeId one, NodeId other) const override {
    const auto from = peers_.rank_of(one);
    const auto to = peers_.rank_of(other);
    return from && to && std::ranges::count(grid_.steps(*from, *to), *to) > 0;
  }

  NodeId id_;
  Workers workers_;
  Intake intake_;
  const std::size_t most_shortcuts_;
  Traffic sent_;
  std::uint64_t bytes_carried_ = 0;
  absl::flat_hash_map<NodeId, Time> heard_at_;
  Grid grid_{0};
  bool is_giving_up_relay_ = false;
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
                                .options = std::move(options),
                                .home = cluster.home};
  std::unique_ptr<NodeTransport> node =
      std::make_unique<NodeEndpoint>(loop, credentials, std::move(*socket), cluster.memory_bytes);
  node->set_nodes(cluster.nodes);
  return node;
}

}  // namespace tarn::net
