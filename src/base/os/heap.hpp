// Settings of the C library's allocator.
#pragma once

#include <cstdint>

namespace tarn::os {

// Bounds the freed memory that the heap keeps, for a process on a node with this much memory, or 0
// for no limit. Call it before any thread starts.
void fit_heap(std::uint64_t memory_bytes, std::uint64_t threads);

}  // namespace tarn::os
