// What the transports of nodes, clients and workers share. They differ only in their routes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "net/calls.hpp"
#include "net/event_loop.hpp"
#include "net/large_packets.hpp"
#include "net/link.hpp"
#include "net/tree.hpp"

namespace tarn::net {

class Endpoint : protected Link::Owner, protected Calls::Owner {
 public:
  // `self` is the caller of the requests that begin here.
  Endpoint(EventLoop& loop, Caller self);
  virtual ~Endpoint() = default;
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;

  // The endpoint keeps the link until it closes.
  std::shared_ptr<Link> add_link(Peer peer);

 protected:
  // Sends the request on, with transmit(), deliver() or refuse(). Runs no callback.
  virtual void route(CallNumber call, Envelope envelope) = 0;
  // Takes a request that came over `link`. Unless overridden, it is for this process.
  virtual void receive(Link& link, CallNumber call, Envelope envelope);
  // Is told that `link` has closed, and gives the fault for the calls that were on it.
  virtual Status link_closed(Link& link, const Status& cause);
  // Is told of each frame, before it is acted on.
  virtual void note_frame(const Link& /*link*/, const Header& /*header*/) {}
  // Is told of each frame that is sent.
  virtual void note_sent(const Link& /*link*/, Method /*method*/, std::size_t /*bytes*/) {}
  // Runs every few seconds.
  virtual void tidy();

  // With no `done`, the request is one-way.
  void start(Envelope envelope, CallOptions options, Done<Buffer> done);
  // Makes calls on behalf of `caller`.
  CallFunction calling_as(Caller caller);
  void add_handler(Method method, Handler handler) { handlers_[method] = std::move(handler); }

  void transmit(Link& link, CallNumber call, Envelope envelope, Calls::Reroute reroute = {});
  // Keeps the request until it is answered, and routes it afresh if the link closes first. It is
  // closed if it stalls, which the call's own pings would not show, as they take another way.
  void transmit_or_reroute(Link& link, CallNumber call, Envelope envelope);
  void deliver(CallNumber call, Envelope envelope);
  void refuse(CallNumber call, Status cause);
  void handle(Envelope envelope, Responder respond);
  Responder responder_for(Link& link, CallNumber call, Method method);
  // Passes on a request that came over `link`, and passes its answer back.
  void forward(Link& link, CallNumber call, Envelope envelope);

  // Closes the connections to `node`, or to its workers, as having been cut.
  void close_links_to(NodeId node, Caller::Role role);
  // Closes the connections for transfers that have `node` at either end, if TCP holds them back.
  void close_held_back_links(NodeId node);

  void ping(const Path& path, Payload payload, CallOptions options, Done<Buffer> done) override;

  EventLoop& loop() const { return loop_; }
  const Caller& self() const { return self_; }
  const std::vector<NodeId>& avoided() const { return avoided_; }
  void avoid(std::vector<NodeId> nodes) { avoided_ = std::move(nodes); }
  Calls& calls() { return calls_; }
  const Lifetime& lifetime() const { return lifetime_; }
  const absl::flat_hash_map<Link*, std::shared_ptr<Link>>& links() const { return links_; }

 private:
  void on_frame(Link& link, Frame frame) override;
  void on_closed(Link& link, const Status& cause) override;
  void reply(Link& link, CallNumber call, Method method, Result<Payload> result);
  void send_frame(Link& link, const Header& header, Payload payload);
  void tidy_later();
  void check_stalls_later();
  void check_stalls();

  EventLoop& loop_;
  Caller self_;
  absl::flat_hash_map<Link*, std::shared_ptr<Link>> links_;
  LargePacketWatch large_packets_{loop_, links_};
  absl::node_hash_map<Method, Handler> handlers_;
  std::vector<NodeId> avoided_;
  // For how many checks each link with calls that could go another way has brought no answer.
  absl::flat_hash_map<Link*, int> quiet_for_;
  bool is_checking_stalls_ = false;
  Calls calls_;
  Lifetime lifetime_;
};

// An Endpoint with the public face `Interface`, which is Transport or derived from it.
template <class Interface>
class EndpointAs : public Interface, public Endpoint {
 public:
  using Endpoint::Endpoint;

  Scheduler& scheduler() final { return loop(); }

  void call(Request request, CallOptions options, Done<Buffer> done) final {
    start({self(), std::move(request)}, options, std::move(done));
  }
  void call_each(std::vector<Request> requests, CallOptions options, EachDone done) final {
    call_through_tree(loop(), calling_as(self()), std::move(requests), options, std::move(done),
                      avoided());
  }
  void send(Request request) final { start({self(), std::move(request)}, kUnwatched, nullptr); }
  void serve(Method method, Handler handler) final { add_handler(method, std::move(handler)); }
  bool avoids(NodeId node) const final { return std::ranges::count(avoided(), node) > 0; }
};

}  // namespace tarn::net
