#include "base/os/passing.hpp"

#include <sys/socket.h>

#include <array>
#include <cstring>

namespace tarn::os {
namespace {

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

bool send_descriptor(int socket, int descriptor, std::span<const std::byte> note) {
  Packet packet(const_cast<std::byte*>(note.data()), note.size());
  cmsghdr* rights = CMSG_FIRSTHDR(&packet.message);
  *rights = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);
  return ::sendmsg(socket, &packet.message, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

ssize_t receive_descriptor(int socket, Descriptor& descriptor, std::span<std::byte> note) {
  Packet packet(note.data(), note.size());
  const ssize_t size = ::recvmsg(socket, &packet.message, MSG_CMSG_CLOEXEC);
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&packet.message); size > 0 && rights != nullptr) {
    int number = -1;
    std::memcpy(&number, CMSG_DATA(rights), sizeof number);
    descriptor = Descriptor(number);
  }
  return size;
}

}  // namespace tarn::os
