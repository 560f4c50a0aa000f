// A worker sends everything to its own node, which says who the caller is, unless it has a
// shortcut.
#include <array>

#include "net/handover.hpp"
#include "net/peers.hpp"
#include "net/shortcuts.hpp"
#include "net/sockets.hpp"

namespace tarn::net {
namespace {

// A worker is killed when its program ends, so it can't wait until then.
constexpr Duration kTrafficDelay = std::chrono::milliseconds(100);

class WorkerEndpoint final : public EndpointAs<Transport> {
 public:
  WorkerEndpoint(EventLoop& loop, Address self, WorkerSockets sockets, Task on_node_lost)
      : EndpointAs(loop, {.role = Caller::Role::kWorker, .address = self}),
        lanes_{open_lane(Lane::kControl, std::move(sockets.control)),
               open_lane(Lane::kBulk, std::move(sockets.bulk))},
        shortcuts_([this](Address to, Lane lane) { ask_for_shortcut(to.node, lane); }),
        handovers_(loop, std::move(sockets.handover),
                   [this](Result<Connection> connection) { take(std::move(connection)); }),
        on_node_lost_(std::move(on_node_lost)) {
    net::receive<CloseShortcuts>(*this, [this](const Caller& caller, CloseShortcuts message) {
      if (caller.role == Caller::Role::kNode) close_links_to(message.node, Caller::Role::kWorker);
    });
  }

 private:
  std::shared_ptr<Link> open_lane(Lane lane, os::Descriptor socket) {
    auto link = add_link(
        {.caller = {.role = Caller::Role::kNode}, .lane = lane, .name = "this worker's node"});
    link->open(std::make_unique<Stream>(loop(), socket.release()));
    return link;
  }

  void route(CallNumber call, Envelope envelope) override {
    if (Link* shortcut = shortcuts_.link_for(envelope.request)) {
      return transmit_or_reroute(*shortcut, call, std::move(envelope));
    }
    count(envelope.request.to, envelope.request);
    Link& link = *lanes_.at(static_cast<std::size_t>(envelope.request.lane));
    if (link.usable()) return transmit(link, call, std::move(envelope));
    refuse(call, {Code::kUnreachable, "this worker has lost its node"});
  }

  void receive(Link& link, CallNumber call, Envelope envelope) override {
    if (is_to_node(link)) count(envelope.caller.address, envelope.request);
    Endpoint::receive(link, call, std::move(envelope));
  }

  // Of two workers the lower dials, so that they share one connection.
  void count(Address other, const Request& request) {
    if (other.program == self().address.program && other.node > self().address.node) {
      shortcuts_.count(other, request);
    }
  }

  void ask_for_shortcut(NodeId node, Lane lane) {
    net::call(*this, {self().address.node}, OpenShortcut{node, lane}, kUnwatched,
              [this](const Result<Nothing>& opened) {
                if (!opened.ok()) shortcuts_.refused();
              });
  }

  void take(Result<Connection> connection) {
    if (!connection.ok()) return report_closed_shortcut();
    const auto link = add_link(connection->peer);
    open_when_secure(loop(), *link, std::move(*connection));
    if (link->peer().caller.role == Caller::Role::kWorker) shortcuts_.add(link);
  }

  void report_closed_shortcut() { send(request({self().address.node}, ShortcutClosed{})); }

  void note_sent(const Link& link, Method method, std::size_t bytes) override {
    if (link.peer().caller.role != Caller::Role::kWorker) return;
    if (!unreported_) {
      unreported_.emplace();
      loop().after(kTrafficDelay, lifetime().guard([this] {
        send(request({self().address.node}, ShortcutTraffic{*std::exchange(unreported_, {})}));
      }));
    }
    (*unreported_)[kind_of(method)] += bytes;
  }

  Status link_closed(Link& link, const Status& cause) override {
    if (!is_to_node(link)) {
      report_closed_shortcut();
    } else if (on_node_lost_) {
      loop().post(lifetime().guard(std::exchange(on_node_lost_, nullptr)));
    }
    return Endpoint::link_closed(link, cause);
  }

  static bool is_to_node(const Link& link) {
    return link.peer().caller.role == Caller::Role::kNode;
  }

  void tidy() override {
    Endpoint::tidy();
    shortcuts_.tidy();
  }

  std::string name_of(Address address) const override { return net::name_of(address); }

  std::array<std::shared_ptr<Link>, 2> lanes_;
  Shortcuts shortcuts_;
  Handovers handovers_;
  Task on_node_lost_;
  std::optional<Traffic> unreported_;
};

}  // namespace

std::unique_ptr<Transport> make_worker_transport(EventLoop& loop, Address self,
                                                 WorkerSockets sockets, Task on_node_lost) {
  return std::make_unique<WorkerEndpoint>(loop, self, std::move(sockets), std::move(on_node_lost));
}

}  // namespace tarn::net
