#pragma once

#include <cstdint>

#include "base/buffer.hpp"

namespace tarn::storage {

// XXH3, 64 bits. Values are stored and sent, so the function never changes.
std::uint64_t checksum_of(Bytes bytes);

}  // namespace tarn::storage
