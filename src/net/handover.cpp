#include "net/handover.hpp"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace tarn::net {
namespace {

constexpr std::size_t kMaxNoteBytes = 512;

// A packet of one piece, with room for one descriptor.
struct Packet {
  Packet(void* data, std::size_t size) : piece{data, size} {}
  Packet(const Packet&) = delete;

  iovec piece;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &piece,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

}  // namespace

Status hand_over(int socket, Connection connection) {
  const Buffer note = wire::encode_flat(connection);
  Packet packet(const_cast<std::byte*>(note.data()), note.size());
  cmsghdr* rights = CMSG_FIRSTHDR(&packet.message);
  *rights = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  const int descriptor = connection.stream->socket();
  std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);
  if (sendmsg(socket, &packet.message, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) return system_fault(errno);
  return {};
}

Handovers::Handovers(EventLoop& loop, os::Descriptor socket,
                     std::function<void(Result<Connection>)> take)
    : loop_(loop), socket_(loop, socket.release()), take_(std::move(take)) {
  socket_.when_readable(lifetime_.guard([this] { receive(); }));
}

void Handovers::receive() {
  std::array<std::byte, kMaxNoteBytes> note;
  Packet packet(note.data(), note.size());
  const ssize_t size = recvmsg(socket_.socket(), &packet.message, MSG_CMSG_CLOEXEC);
  if (size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR)) return;
  socket_.when_readable(lifetime_.guard([this] { receive(); }));
  if (size < 0) return;
  const cmsghdr* rights = CMSG_FIRSTHDR(&packet.message);
  if (rights == nullptr) return take_(system_fault(EMFILE));
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(rights), sizeof descriptor);
  auto connection = wire::decode<Connection>(Buffer::copy_of(Bytes(note).first(size)));
  TARN_CHECK(connection.has_value());
  connection->stream = std::make_unique<Stream>(loop_, descriptor);
  take_(std::move(*connection));
}

}  // namespace tarn::net
