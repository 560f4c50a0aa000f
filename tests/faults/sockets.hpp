// Blocking TCP on 127.0.0.1. What has no way to report a failure throws.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/os/file.hpp"

namespace tarn::faults {

struct BoundPort {
  os::Descriptor socket;
  std::uint16_t port = 0;
};

os::Descriptor make_socket();
BoundPort listen_somewhere();
// Keeps a port from being given to anybody, while a node may listen on it.
BoundPort reserve_port();

// None once the listener has been shut down.
os::Descriptor accept_from(const os::Descriptor& listener);
bool connect_to(const os::Descriptor& socket, std::uint16_t port);

bool send_all(const os::Descriptor& socket, std::string_view bytes);
// Appends exactly `size` bytes, or gives false.
bool receive(const os::Descriptor& socket, std::size_t size, std::string& bytes);

}  // namespace tarn::faults
