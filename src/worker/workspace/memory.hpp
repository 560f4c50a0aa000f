// Memory for decoded blocks and for tables of them. Any thread may use it.
#pragma once

#include <memory>

#include "base/buffer.hpp"
#include "base/buffer_pool.hpp"

namespace tarn::workspace {

inline std::size_t in_whole_pages(std::size_t size) {
  return (size + kPageBytes - 1) / kPageBytes * kPageBytes;
}

// Uninitialised memory, aligned to a cache line. From kPageBytes up it is whole pages. It is
// reused, for any size, rather than returned to the system, because a page fault costs more than
// most loops spend on a page; and it lies in huge pages where there are any.
class BlockMemory {
 public:
  explicit BlockMemory(std::size_t size);
  BlockMemory(std::shared_ptr<std::byte> memory, std::size_t size)
      : memory_(std::move(memory)), size_(size) {}

  std::byte* data() const { return memory_.get(); }
  std::span<std::byte> bytes() const { return {data(), size_}; }
  // The contents must not change afterwards.
  Buffer freeze() const { return {memory_, bytes()}; }

 private:
  std::shared_ptr<std::byte> memory_;
  std::size_t size_;
};

// Of the whole process: all BlockMemory, and what is kept for reuse.
std::size_t block_bytes_in_use();
std::size_t block_bytes_spare();
// Returns spare memory to the system, until it and what is in use come to at most `bytes`.
void release_spare_beyond(std::size_t bytes);

// Zeros that take no memory, for blocks that have never been written.
Buffer zero_block(std::size_t size);
inline bool is_zero_block(const Buffer& block) { return block.data() == zero_block(0).data(); }

// If they are many, only the pages that are touched take memory or time.
std::shared_ptr<void> writable_zeros(std::size_t size);

// One zeroed entry for each of an array's blocks.
template <class T>
class BlockTable {
 public:
  BlockTable() = default;
  // NOLINTNEXTLINE(bugprone-sizeof-expression): entries may be pointers.
  explicit BlockTable(std::size_t blocks) : entries_(writable_zeros((blocks + 1) * sizeof(T))) {}

  T* data() const { return static_cast<T*>(entries_.get()); }
  T& operator[](std::size_t block) const { return data()[block]; }

 private:
  std::shared_ptr<void> entries_;
};

}  // namespace tarn::workspace
