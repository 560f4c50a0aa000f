#include "net/endpoint.hpp"

#include "base/buffer_pool.hpp"
#include "net/sockets.hpp"
#include "net/tcp.hpp"

namespace tarn::net {
namespace {

// What may already be waiting on a link when more is added. Past these a one-way message is
// dropped, a call fails, and a peer that does not read its replies is cut off.
constexpr std::size_t kMaxQueueForMessages = std::size_t{64} << 20;
constexpr std::size_t kMaxQueueForCalls = std::size_t{1} << 30;
constexpr std::size_t kMaxQueueForReplies = std::size_t{4} << 30;

// Users' programs decide the size of what workers are sent, and must not hold up pings with it.
constexpr std::size_t kMostControlBytesToWorker = std::size_t{16} << 10;

constexpr Duration kTidyInterval = std::chrono::seconds(5);
// Without a limit, the pings for a paused process would pile up in the node that forwards them.
constexpr CallOptions kForwardedPing{kUnwatched.patience, std::chrono::seconds(10)};

// Stalls are counted in checks, so that a pause of this process is none.
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(500);
constexpr int kChecksToPing = 2;
constexpr int kChecksToClose = 8;

Status check_size(const Payload& payload) {
  const std::size_t size = size_of(payload);
  if (size <= kMaxPayloadBytes) return {};
  return fault(Code::kLimit, "a message of {} bytes is over the limit of 1 GiB; send it in parts",
               size);
}

Result<Buffer> result_in(Frame frame) {
  if (frame.header.kind == FrameKind::kReply) return std::move(frame.payload);
  auto status = wire::decode<Status>(std::move(frame.payload));
  if (!status || status->ok()) return Status{Code::kUnreachable, "received a malformed fault"};
  return std::move(*status);
}

Result<Buffer> flatten_result(const Result<Payload>& result) {
  Status status = result.ok() ? check_size(*result) : result.status();
  if (!status.ok()) return status;
  return flatten(*result);
}

void ignore_reply(const Result<Payload>& /*result*/) {}

}  // namespace

Endpoint::Endpoint(EventLoop& loop, Caller self)
    : loop_(loop), self_(std::move(self)), calls_(loop, *this) {
  for (const Method method : {kPing, kDirectPing}) {
    add_handler(method,
                [](const Caller& /*caller*/, const Buffer& payload, const Responder& respond) {
                  respond(Payload{payload.slice(0, std::min(payload.size(), kFullPingBytes))});
                });
  }
  tidy_later();
}

std::shared_ptr<Link> Endpoint::add_link(Peer peer) {
  auto link = std::make_shared<Link>(loop_, static_cast<Link::Owner&>(*this), std::move(peer));
  links_.emplace(link.get(), link);
  return link;
}

void Endpoint::receive(Link& link, CallNumber call, Envelope envelope) {
  Responder respond = responder_for(link, call, envelope.request.method);
  handle(std::move(envelope), std::move(respond));
}

// No link outlives its endpoint.
Responder Endpoint::responder_for(Link& link, CallNumber call, Method method) {
  if (call == kOneWay) return ignore_reply;
  return [this, link = link.weak_from_this(), call, method](Result<Payload> result) {
    if (const auto held = link.lock()) reply(*held, call, method, std::move(result));
  };
}

void Endpoint::reply(Link& link, CallNumber call, Method method, Result<Payload> result) {
  if (link.queued_bytes() > kMaxQueueForReplies) {
    return link.close({Code::kUnreachable, "it does not read its replies"});
  }
  const Status status = result.ok() ? check_size(*result) : result.status();
  const FrameKind kind = status.ok() ? FrameKind::kReply : FrameKind::kFault;
  send_frame(link, {.kind = kind, .method = method, .call = call},
             status.ok() ? std::move(*result) : wire::encode(status));
}

void Endpoint::send_frame(Link& link, const Header& header, Payload payload) {
  note_sent(link, header.method, sizeof header + size_of(payload));
  link.send(header, std::move(payload));
  large_packets_.sent_on(link);
}

Status Endpoint::link_closed(Link& link, const Status& cause) {
  return loss_of(link.peer(), cause);
}

void Endpoint::tidy() { trim_buffer_pool(); }

void Endpoint::start(Envelope envelope, CallOptions options, Done<Buffer> done) {
  Request& request = envelope.request;
  if (request.to.program != ProgramId{} && size_of(request.payload) > kMostControlBytesToWorker) {
    request.lane = Lane::kBulk;
  }
  if (self_.role != Caller::Role::kNode || request.to.program != ProgramId{})
    request.lane = std::min(request.lane, Lane::kBulk);
  const CallNumber call =
      done ? calls_.add({request.to, goes_direct(request.method)}, options, std::move(done))
           : kOneWay;
  if (Status status = check_size(request.payload); !status.ok()) {
    return refuse(call, std::move(status));
  }
  route(call, std::move(envelope));
}

CallFunction Endpoint::calling_as(Caller caller) {
  return
      [this, caller = std::move(caller)](Request request, CallOptions options, Done<Buffer> done) {
        start({caller, std::move(request)}, options, std::move(done));
      };
}

void Endpoint::transmit(Link& link, CallNumber call, Envelope envelope, Calls::Reroute reroute) {
  if (link.queued_bytes() > (call == kOneWay ? kMaxQueueForMessages : kMaxQueueForCalls)) {
    return refuse(call, fault(Code::kUnreachable, "{} is over 1 GiB behind with what it was sent",
                              link.peer().name));
  }
  if (call != kOneWay) calls_.sent_on(call, link, envelope.request.method, std::move(reroute));
  const Header header = request_header(call, envelope);
  send_frame(link, header, std::move(envelope.request.payload));
}

void Endpoint::transmit_or_reroute(Link& link, CallNumber call, Envelope envelope) {
  Calls::Reroute reroute = [this, call, envelope](const Status&) { route(call, envelope); };
  transmit(link, call, std::move(envelope), std::move(reroute));
  if (quiet_for_.try_emplace(&link).second) check_stalls_later();
}

void Endpoint::check_stalls_later() {
  if (quiet_for_.empty() || std::exchange(is_checking_stalls_, true)) return;
  loop_.after(kStallCheckInterval, lifetime_.guard([this] { check_stalls(); }));
}

// A link keeps its order, so a ping is held up by whatever holds up a call or its answer.
void Endpoint::check_stalls() {
  is_checking_stalls_ = false;
  absl::erase_if(quiet_for_, [](const auto& entry) { return !entry.first->has_calls(); });
  for (auto& [link, checks] : quiet_for_) {
    const Address to = link->peer().caller.address;
    if (++checks == kChecksToPing) {
      transmit(*link, calls_.add({to}, kUnwatched, [](const Result<Buffer>&) {}),
               {self_, {to, kPing}});
    }
    if (checks == kChecksToClose) link->close({Code::kUnreachable, "the link to it has stalled"});
  }
  check_stalls_later();
}

void Endpoint::deliver(CallNumber call, Envelope envelope) {
  const auto respond = lifetime_.guard([this, call](const Result<Payload>& result) {
    loop_.post(lifetime_.guard([this, call, flat = flatten_result(result)]() mutable {
      calls_.answer(call, nullptr, std::move(flat));
    }));
  });
  loop_.post(lifetime_.guard([this, respond, envelope = std::move(envelope)]() mutable {
    handle(std::move(envelope), respond);
  }));
}

void Endpoint::refuse(CallNumber call, Status cause) {
  if (call == kOneWay) return;
  loop_.post(lifetime_.guard([this, call, cause = std::move(cause)] { calls_.lose(call, cause); }));
}

void Endpoint::forward(Link& link, CallNumber call, Envelope envelope) {
  if (call == kOneWay) return start(std::move(envelope), kUnwatched, nullptr);
  const Method method = envelope.request.method;
  const bool is_ping = method == kPing || method == kDirectPing || method == kDetourPing;
  start(std::move(envelope), is_ping ? kForwardedPing : kUnwatched,
        [respond = responder_for(link, call, method)](Result<Buffer> result) {
          result.ok() ? respond(Payload{std::move(*result)}) : respond(result.status());
        });
}

void Endpoint::close_links_to(NodeId node, Caller::Role role) {
  for (const auto& [link, owned] : links_) {
    const Caller& peer = link->peer().caller;
    if (peer.role == role && peer.address.node == node)
      link->close({Code::kUnreachable, "the link to it is cut"});
  }
}

void Endpoint::close_held_back_links(NodeId node) {
  const bool is_self = self_.role == Caller::Role::kNode && self_.address.node == node;
  for (const auto& [link, owned] : links_) {
    const Peer& peer = link->peer();
    if (peer.caller.role != Caller::Role::kNode || peer.lane == Lane::kControl) continue;
    if (!is_self && peer.caller.address.node != node) continue;
    if (link->stream() == nullptr || !is_held_back(*link->stream())) continue;
    reset_on_close(*link->stream());
    link->close({Code::kUnreachable, "the connection has stayed slow"});
  }
}

void Endpoint::ping(const Path& path, Payload payload, CallOptions options, Done<Buffer> done) {
  start({self_, {path.to, path.direct ? kDirectPing : kPing, Lane::kControl, std::move(payload)}},
        options, std::move(done));
}

void Endpoint::on_frame(Link& link, Frame frame) {
  const Header header = frame.header;
  note_frame(link, header);
  if (header.kind != FrameKind::kRequest) {
    if (const auto quiet = quiet_for_.find(&link); quiet != quiet_for_.end()) quiet->second = 0;
    return calls_.answer(header.call, &link, result_in(std::move(frame)));
  }
  const Peer& peer = link.peer();
  Envelope envelope{peer.caller.role == Caller::Role::kNode ? caller_in(header) : peer.caller,
                    {{header.to_node, header.to_program}, header.method, peer.lane},
                    header.detours};
  envelope.request.payload.push_back(std::move(frame.payload));
  receive(link, header.call, std::move(envelope));
}

void Endpoint::on_closed(Link& link, const Status& cause) {
  quiet_for_.erase(&link);
  large_packets_.forget(link);
  links_.erase(&link);
  calls_.lose_all(link, link_closed(link, cause));
}

void Endpoint::handle(Envelope envelope, Responder respond) {
  const Request& request = envelope.request;
  const auto handler = handlers_.find(request.method);
  if (handler == handlers_.end()) {
    return respond(
        fault(Code::kInvalid, "{} does not serve method {}", name_of(request.to), request.method));
  }
  handler->second(envelope.caller, flatten(request.payload), std::move(respond));
}

void Endpoint::tidy_later() {
  loop_.after(kTidyInterval, lifetime_.guard([this] {
    tidy();
    tidy_later();
  }));
}

}  // namespace tarn::net
