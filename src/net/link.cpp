#include "net/link.hpp"

#include <sys/socket.h>

#include <array>
#include <asio/post.hpp>

#include "net/stream.hpp"
#include "net/weakly.hpp"

namespace tarn::net {
namespace {

// What one link may do in one turn of the loop, so that bulk traffic can't hold up control traffic.
constexpr std::size_t kBytesPerTurn = std::size_t{576} << 10;
constexpr std::size_t kPiecesPerTurn = 512;
constexpr int kReadsPerTurn = 4;

// Bytes that arrive before their payload has a buffer are read here, and copied. After a large
// payload another is likely, so little is read beyond it.
constexpr std::size_t kScratchBytes = std::size_t{32} << 10;
constexpr std::size_t kScratchBytesAfterLarge = 1024;

}  // namespace

std::string name_of(Address address) {
  return fmt::format("{}node {}", address.program == ProgramId{} ? "" : "the worker on ",
                     number(address.node));
}

Peer peer_at(Address address, const std::string& user, Lane lane) {
  const Caller caller = address.program == ProgramId{}
                            ? Caller{.role = Caller::Role::kNode, .address = address}
                            : Caller{Caller::Role::kWorker, user, address};
  return {.caller = caller, .lane = lane, .name = name_of(address)};
}

Link::Link(EventLoop& loop, Owner& owner, Peer peer)
    : loop_(loop), owner_(owner), peer_(std::move(peer)) {}

Link::~Link() = default;

void Link::open(std::unique_ptr<Stream> stream) {
  attempt_.reset();
  if (closed_) return;
  stream_ = std::move(stream);
  asio::post(loop_.context(), weakly(weak_from_this(), [this] { read(); }));
  schedule_flush();
}

void Link::send(const Header& header, Payload payload) {
  if (closed_) return;
  used_ = true;
  outbox_.push(header, std::move(payload));
  schedule_flush();
}

void Link::call_ended() {
  --calls_;
  take_leave();
}

void Link::retire() {
  retired_ = true;
  take_leave();
}

void Link::close(Status cause) {
  if (std::exchange(closed_, true)) return;
  attempt_.reset();
  stream_.reset();
  outbox_ = {};
  loop_.post(weakly(weak_from_this(),
                    [this, cause = std::move(cause)] { owner_.on_closed(*this, cause); }));
}

void Link::drain_and_close(Status cause) {
  loop_.post(weakly(weak_from_this(), [this, cause = std::move(cause)] {
    // A peer that is still writing must not keep this going.
    if (stream_) shutdown(stream_->socket(), SHUT_RD);
    drain();
    close(cause);
  }));
}

void Link::read() {
  More more = More::kYes;
  for (int reads = 0; reads < kReadsPerTurn && more == More::kYes && stream_; ++reads) {
    more = read_once();
  }
  if (!stream_) return;
  auto again = weakly(weak_from_this(), [this] { read(); });
  more == More::kYes ? asio::post(loop_.context(), std::move(again))
                     : stream_->when_readable(std::move(again));
}

Link::More Link::read_once() {
  std::array<std::byte, kScratchBytes> scratch;
  const std::span<std::byte> whole_room = inbox_.room();
  const std::size_t room = std::min(whole_room.size(), kBytesPerTurn);
  std::size_t beyond = room < kScratchBytes ? kScratchBytes : kScratchBytesAfterLarge;
  if (room < whole_room.size()) beyond = 0;
  std::array<iovec, 2> pieces{{{whole_room.data(), room}, {scratch.data(), beyond}}};
  const auto size = stream_->read(pieces);
  if (!size.ok()) {
    fail(size.status());
    return More::kNo;
  }
  inbox_.filled(std::min(*size, room));
  Bytes input(scratch.data(), *size - std::min(*size, room));
  while (!closed_) {
    std::optional<Frame> frame = inbox_.next(input);
    if (!frame) break;
    deliver(std::move(*frame));
  }
  if (inbox_.malformed()) close({Code::kUnreachable, "it sent a malformed frame"});
  return *size == room + beyond ? More::kYes : More::kNo;
}

void Link::deliver(Frame frame) {
  used_ = true;
  if (frame.header.kind != FrameKind::kGoodbye) return owner_.on_frame(*this, std::move(frame));
  heard_goodbye_ = true;
  retire();
}

void Link::schedule_flush() {
  if (!stream_ || std::exchange(flush_scheduled_, true)) return;
  asio::post(loop_.context(), weakly(weak_from_this(), [this] { flush(); }));
}

void Link::flush() {
  flush_scheduled_ = false;
  if (!stream_ || (outbox_.empty() && !stream_->has_unsent())) return;
  std::array<iovec, kPiecesPerTurn> pieces;
  const Outbox::Batch batch = outbox_.peek(pieces, kBytesPerTurn);
  const auto sent = stream_->write(batch.pieces);
  if (!sent.ok()) {
    drain();  // The peer may have answered some calls before it went.
    return fail(sent.status());
  }
  outbox_.consume(*sent);
  if (*sent < batch.bytes || stream_->has_unsent()) {
    flush_scheduled_ = true;
    return stream_->when_writable(weakly(weak_from_this(), [this] { flush(); }));
  }
  outbox_.empty() ? take_leave() : schedule_flush();
}

void Link::drain() {
  while (stream_ && read_once() == More::kYes) {
  }
}

void Link::fail(Status cause) {
  if (linger_ == Duration::zero()) return close(std::move(cause));
  stream_.reset();
  loop_.after(linger_,
              weakly(weak_from_this(), [this, cause = std::move(cause)] { close(cause); }));
}

void Link::take_leave() {
  if (!retired_ || calls_ > 0) return;
  if (!std::exchange(said_goodbye_, true)) return send({.kind = FrameKind::kGoodbye}, {});
  if (heard_goodbye_ && outbox_.empty() && !flush_scheduled_) {
    close({Code::kUnreachable, "the connection was no longer needed"});
  }
}

}  // namespace tarn::net
