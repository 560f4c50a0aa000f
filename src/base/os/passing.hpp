// Passes a descriptor, with a note of at least a byte, over a Unix socket that keeps packets apart.
#pragma once

#include <span>

#include "base/os/file.hpp"

namespace tarn::os {

// Never blocks. False, with errno set, if nothing was sent.
bool send_descriptor(int socket, int descriptor, std::span<const std::byte> note);

// Gives what recvmsg(2) does. `descriptor` is left alone if none came, or there was no room for it.
ssize_t receive_descriptor(int socket, Descriptor& descriptor, std::span<std::byte> note);

}  // namespace tarn::os
