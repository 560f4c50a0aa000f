// A process's large buffers: blocks, and bytes on their way to or from a socket or a disk. Memory
// is reused, for any size and purpose, because touching a fresh page costs more than most work on
// it. It lies in huge pages where the system gives them, which a disk takes as one segment instead
// of 512. Any thread may call these, or release a buffer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace tarn {

inline constexpr std::size_t kPageBytes = 4096;
inline constexpr std::size_t kMostPooled = std::size_t{32} << 20;

inline std::size_t in_whole_pages(std::size_t size) {
  return (size + kPageBytes - 1) / kPageBytes * kPageBytes;
}

// Uninitialised. `size` is whole pages. Throws std::bad_alloc.
std::byte* take_pages(std::size_t size);
void give_back_pages(std::byte* start, std::size_t size);

// Uninitialised. A buffer of 8 KiB to 32 MiB lies in whole pages of its own, and its byte at
// `page_start` is the first of a page.
std::shared_ptr<std::byte> take_buffer(std::size_t size, std::size_t page_start = 0);

// What is kept for reuse.
std::size_t spare_buffer_bytes();
// Whenever more than this is spare, whole huge pages go back to the system. It is 64 MiB at first.
void limit_spare_buffers(std::size_t bytes);
// Sets a limit that is small beside `memory_bytes`, unless that is 0. Very little gets no huge
// pages.
void fit_buffer_pool(std::uint64_t memory_bytes);
// Gives spare memory back to the system, until at most `kept_bytes` are left.
void release_spare_buffers(std::size_t kept_bytes);
// Gives back as much as has been spare ever since the last call, up to 256 MiB.
void trim_buffer_pool();

}  // namespace tarn
