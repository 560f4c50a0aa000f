#include "faults/sockets.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <stdexcept>

namespace tarn::faults {
namespace {

void require(bool succeeded, std::string_view action) {
  if (!succeeded) throw std::runtime_error(os::system_fault(errno, action).message);
}

void turn_on(const os::Descriptor& socket, int level, int option) {
  const int on = 1;
  require(::setsockopt(socket.get(), level, option, &on, sizeof on) == 0, "set up a socket");
}

sockaddr_in loopback(std::uint16_t port) {
  return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
}

BoundPort bind_somewhere() {
  os::Descriptor socket = make_socket();
  sockaddr_in address = loopback(0);
  socklen_t size = sizeof address;
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  require(
      ::bind(socket.get(), generic, size) == 0 && ::getsockname(socket.get(), generic, &size) == 0,
      "bind a port");
  return {std::move(socket), ntohs(address.sin_port)};
}

}  // namespace

os::Descriptor make_socket() {
  os::Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  turn_on(socket, IPPROTO_TCP, TCP_NODELAY);  // Accepted sockets inherit it.
  return socket;
}

BoundPort listen_somewhere() {
  BoundPort bound = bind_somewhere();
  require(::listen(bound.socket.get(), SOMAXCONN) == 0, "listen");
  return bound;
}

BoundPort reserve_port() {
  BoundPort bound = bind_somewhere();
  turn_on(bound.socket, SOL_SOCKET, SO_REUSEADDR);
  return bound;
}

os::Descriptor accept_from(const os::Descriptor& listener) {
  while (true) {
    os::Descriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (socket || errno == EINVAL) return socket;
    require(errno == EINTR || errno == ECONNABORTED, "accept a connection");
  }
}

bool connect_to(const os::Descriptor& socket, std::uint16_t port) {
  const sockaddr_in address = loopback(port);
  return ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

bool send_all(const os::Descriptor& socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0) return false;
    bytes.remove_prefix(sent);
  }
  return true;
}

bool receive(const os::Descriptor& socket, std::size_t size, std::string& bytes) {
  bytes.resize(bytes.size() + size);
  while (size > 0) {
    const ssize_t got = ::recv(socket.get(), bytes.data() + bytes.size() - size, size, MSG_WAITALL);
    if (got <= 0) return false;
    size -= got;
  }
  return true;
}

}  // namespace tarn::faults
