#include "net/listener.hpp"

#include <spdlog/spdlog.h>

#include "net/tcp.hpp"

namespace tarn::net {
namespace {

// With this many handshakes under way, new connections wait in the kernel until one ends or has
// had its fair time.
constexpr std::size_t kMaxStrangers = 256;
constexpr Duration kFairTime = std::chrono::milliseconds(500);

constexpr Duration kRetryTime = std::chrono::milliseconds(20);
constexpr int kAcceptsPerTurn = 32;

}  // namespace

Listener::Listener(EventLoop& loop, std::unique_ptr<Stream> socket, Credentials credentials,
                   Admission admission, std::function<void(Connection)> on_admitted)
    : loop_(loop),
      socket_(std::move(socket)),
      credentials_(std::move(credentials)),
      admission_(std::move(admission)),
      on_admitted_(std::move(on_admitted)) {
  socket_->when_readable(lifetime_.guard([this] { accept_waiting(); }));
}

std::uint16_t Listener::port() const { return local_port(*socket_); }

void Listener::accept_waiting() {
  const auto again = lifetime_.guard([this] { accept_waiting(); });
  for (int count = 0; count < kAcceptsPerTurn; ++count) {
    if (!make_room()) return loop_.after(kRetryTime, again);
    auto stream = accept_from(loop_, *socket_);
    if (!stream.ok()) {
      spdlog::warn("cannot accept a connection: {}", stream.status().message);
      return loop_.after(kFairTime, again);
    }
    if (!*stream) break;
    greet(std::move(*stream));
  }
  socket_->when_readable(again);
}

bool Listener::make_room() {
  if (strangers_.size() < kMaxStrangers) return true;
  if (loop_.now() - strangers_.begin()->second.arrived < kFairTime) return false;
  strangers_.erase(strangers_.begin());
  return true;
}

void Listener::greet(std::unique_ptr<Stream> stream) {
  const std::uint64_t arrival = arrivals_++;
  const auto done = [this, arrival](Result<Connection> admitted) {
    strangers_.erase(arrival);
    if (admitted.ok()) return on_admitted_(std::move(*admitted));
    spdlog::debug("turned a connection away: {}", admitted.status().message);
  };
  strangers_[arrival] = {loop_.now(),
                         admit(loop_, credentials_, admission_, std::move(stream), done)};
}

}  // namespace tarn::net
