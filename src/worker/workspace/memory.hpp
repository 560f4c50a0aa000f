// Memory for decoded blocks and for tables of them. Any thread may use it.
#pragma once

#include <atomic>
#include <memory>

#include "base/buffer.hpp"
#include "base/buffer_pool.hpp"

namespace tarn::workspace {

// Uninitialised memory, aligned to a cache line, that counts as blocks do against the worker's
// allowance. From kPageBytes up it is whole pages of the buffer pool.
class BlockMemory {
 public:
  explicit BlockMemory(std::size_t size);
  BlockMemory(std::shared_ptr<std::byte> memory, std::size_t size)
      : memory_(std::move(memory)), size_(size) {}

  // Memory with these contents, which must not be changed. If they are whole pages, it is their
  // own, and nothing is copied.
  static BlockMemory holding(const Buffer& contents);
  // The same, but never a copy, and so with any alignment.
  static BlockMemory counting(const Buffer& contents);

  std::byte* data() const { return memory_.get(); }
  std::span<std::byte> bytes() const { return {data(), size_}; }
  // The contents must not change afterwards.
  Buffer freeze() const { return {memory_, bytes()}; }

 private:
  std::shared_ptr<std::byte> memory_;
  std::size_t size_;
};

// All the BlockMemory of the process.
std::size_t block_bytes_in_use();

// What the worker's interpreters hold, which comes off its allowance too.
inline std::atomic<std::size_t> interpreters_bytes = 0;

// Zeros that take no memory, for blocks that have never been written.
Buffer zero_block(std::size_t size);
inline bool is_zero_block(const Buffer& block) { return block.data() == zero_block(0).data(); }

// If they are many, only the pages that are touched take memory or time.
std::shared_ptr<void> writable_zeros(std::size_t size);

// Beyond this, a table is whole pages of its own, and too large to be let fill up.
inline constexpr std::size_t kMostBlocksInSmallTable = std::size_t{1} << 18;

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

// For memory that must be written before it is read. It does nothing without TARN_FILL_MEMORY.
void poison_in_tests(std::span<std::byte> scratch);

}  // namespace tarn::workspace
