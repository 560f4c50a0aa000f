#include "net/stream.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "net/sockets.hpp"

namespace tarn::net {
namespace {

constexpr int kLocalBufferBytes = 1 << 20;  // The default would split most blobs into three writes.

constexpr std::size_t kLeastAwaitedBytes = std::size_t{64} << 10;
constexpr std::size_t kMostAwaitedBytes = std::size_t{512} << 10;
constexpr std::size_t kHeldByTlsBytes = std::size_t{32} << 10;  // Well over a part of a record.

Result<std::size_t> bytes_moved(ssize_t outcome) {
  if (outcome >= 0) return static_cast<std::size_t>(outcome);
  if (errno == EAGAIN || errno == EINTR) return std::size_t{0};
  return system_fault(errno);
}

}  // namespace

Status system_fault(int error) {
  return {Code::kUnreachable, std::generic_category().message(error)};
}

Stream::Stream(EventLoop& loop, int socket) : descriptor_(loop.context(), socket) {
  descriptor_.non_blocking(true);
}

Result<std::size_t> Stream::read(std::span<iovec> pieces) {
  if (tls_) return tls_->read(pieces);
  msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t outcome = recvmsg(socket(), &message, 0);
  if (outcome == 0) return Status{Code::kUnreachable, "the connection was closed"};
  return bytes_moved(outcome);
}

Result<std::size_t> Stream::write(std::span<iovec> pieces) {
  if (!tls_) return send(pieces);
  for (std::size_t total = 0;;) {
    if (Status status = send_ciphertext(); !status.ok()) return status;
    if (has_unsent() || pieces.empty()) return total;
    const auto size = tls_->encrypt(pieces);
    if (!size.ok()) return size.status();
    total += *size;
  }
}

void Stream::expect(std::size_t bytes) {
  const auto wanted =
      static_cast<int>(bytes < kLeastAwaitedBytes
                           ? 1
                           : std::min(bytes - (tls_ ? kHeldByTlsBytes : 0), kMostAwaitedBytes));
  if (low_water_ == 0 || wanted == low_water_) return;
  const bool is_set = setsockopt(socket(), SOL_SOCKET, SO_RCVLOWAT, &wanted, sizeof wanted) == 0;
  low_water_ = is_set ? wanted : 0;
}

void Stream::encrypt(Side side, const config::Secret& key) {
  tls_ = std::make_unique<Tls>(socket(), side, key);
}

Result<bool> Stream::shake_hands() {
  auto finished = tls_->shake_hands();
  // A new socket always has room for a handshake.
  if (Status status = send_ciphertext(); finished.ok() && !status.ok()) return status;
  return finished;
}

Result<std::size_t> Stream::send(std::span<iovec> pieces) {
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  return bytes_moved(sendmsg(socket(), &message, MSG_NOSIGNAL));
}

Status Stream::send_ciphertext() {
  if (!has_unsent()) return {};
  std::string& ciphertext = tls_->ciphertext();
  iovec piece{ciphertext.data(), ciphertext.size()};
  const auto sent = send({&piece, 1});
  if (sent.ok()) ciphertext.erase(0, *sent);
  return sent.status();
}

Result<std::pair<WorkerSockets, WorkerSockets>> make_worker_sockets() {
  std::pair<WorkerSockets, WorkerSockets> made;
  for (const auto& [member, type] : {std::pair(&WorkerSockets::control, SOCK_STREAM),
                                     {&WorkerSockets::bulk, SOCK_STREAM},
                                     {&WorkerSockets::handover, SOCK_SEQPACKET}}) {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()) != 0) {
      return os::system_fault(errno, "make a worker's sockets");
    }
    for (const int end : ends) {
      setsockopt(end, SOL_SOCKET, SO_SNDBUF, &kLocalBufferBytes, sizeof kLocalBufferBytes);
    }
    made.first.*member = os::Descriptor(ends[0]);
    made.second.*member = os::Descriptor(ends[1]);
  }
  shutdown(made.first.handover.get(), SHUT_RD);
  return made;
}

}  // namespace tarn::net
