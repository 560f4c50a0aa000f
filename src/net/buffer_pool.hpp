// Memory for received payloads. Large buffers are reused, because touching fresh pages costs more
// than receiving the bytes. Any thread may call these, or release a buffer.
#pragma once

#include <cstddef>
#include <memory>

namespace tarn::net {

// Uninitialised, and aligned as by malloc.
std::shared_ptr<std::byte> take_buffer(std::size_t size);

// Gives back to the system the spare buffers that nobody has needed since the last call.
void trim_buffer_pool();

}  // namespace tarn::net
