// Memory for decoded blocks and for tables of them.
#pragma once

#include <cstdlib>
#include <memory>
#include <new>

#include "base/buffer.hpp"

namespace tarn::workspace {

// A block's worth of uninitialised memory. It is reused rather than returned to the system, because
// a page fault costs more than most loops spend on a page, and it lies in huge pages where there
// are any.
class BlockMemory {
 public:
  explicit BlockMemory(std::size_t size);

  std::byte* data() const { return memory_.get(); }
  std::span<std::byte> bytes() const { return {data(), size_}; }
  // The contents must not change afterwards.
  Buffer freeze() const { return {memory_, bytes()}; }

 private:
  std::shared_ptr<std::byte> memory_;
  std::size_t size_;
};

// Zeros that take no memory, for blocks that have never been written.
Buffer zero_block(std::size_t size);
inline bool is_zero_block(const Buffer& block) { return block.data() == zero_block(0).data(); }

// One zeroed entry for each of an array's blocks. Only the pages that are touched take memory.
template <class T>
class BlockTable {
 public:
  BlockTable() = default;
  explicit BlockTable(std::size_t blocks)
      // NOLINTNEXTLINE(bugprone-sizeof-expression): entries may be pointers.
      : entries_(static_cast<T*>(std::calloc(blocks + 1, sizeof(T)))) {
    if (!entries_) throw std::bad_alloc();
  }

  T* data() const { return entries_.get(); }
  T& operator[](std::size_t block) const { return data()[block]; }

 private:
  struct Free {
    void operator()(T* entries) const { std::free(entries); }
  };
  std::unique_ptr<T, Free> entries_;
};

}  // namespace tarn::workspace
