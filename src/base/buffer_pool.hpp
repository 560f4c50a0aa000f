// Memory for bytes on their way to or from a socket or a disk. It is reused, because touching fresh
// pages costs more than moving the bytes. Any thread may call these, or release a buffer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace tarn {

inline constexpr std::size_t kPageBytes = 4096;
inline constexpr std::size_t kMostPooled = std::size_t{32} << 20;

// Uninitialised. A buffer of 8 KiB to 32 MiB lies in whole pages of its own, which are huge ones
// where the system gives them, and its byte at `page_start` is the first of a page.
std::shared_ptr<std::byte> take_buffer(std::size_t size, std::size_t page_start = 0);

// Keeps the spare memory small beside `memory_bytes`, unless that is 0.
void fit_buffer_pool(std::uint64_t memory_bytes);

// Gives back to the system the spare memory that nobody has needed since the last call.
void trim_buffer_pool();

}  // namespace tarn
