#include "worker/workspace/memory.hpp"

#include <sys/mman.h>

#include <atomic>
#include <cstdlib>
#include <cstring>
#include <new>

#include "base/codec/codec.hpp"

namespace tarn::workspace {
namespace {

constexpr std::size_t kCacheLine = 64;
constexpr std::size_t kMostClearedBytes = std::size_t{256} << 10;

const bool kFillsMemory = std::getenv("TARN_FILL_MEMORY") != nullptr;

std::atomic<std::size_t> bytes_in_use = 0;

std::byte* map_pages(std::size_t size, int protection) {
  void* pages = mmap(nullptr, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (pages == MAP_FAILED) throw std::bad_alloc();
  return static_cast<std::byte*>(pages);
}

// Not by aligned `new`: glibc can't fit that into the gap which another of its size has left, so
// the heap would grow as blocks come and go.
std::shared_ptr<std::byte> take_from_heap(std::size_t size) {
  const std::size_t taken = size + kCacheLine;
  auto* memory = new std::byte[taken];
  bytes_in_use += taken;
  return {memory + -reinterpret_cast<std::uintptr_t>(memory) % kCacheLine,
          [memory, taken](std::byte*) {
            bytes_in_use -= taken;
            delete[] memory;
          }};
}

std::shared_ptr<std::byte> take_counted(std::size_t size) {
  if (size < kPageBytes) return take_from_heap(size);
  const std::size_t taken = in_whole_pages(size);
  std::byte* memory = take_pages(taken);
  bytes_in_use += taken;
  return {memory, [taken](std::byte* start) {
            bytes_in_use -= taken;
            give_back_pages(start, taken);
          }};
}

}  // namespace

// For tests, a node passes TARN_FILL_MEMORY on to its workers. Fresh memory is otherwise often
// zeros or a block's last version, and so can pass for right.
BlockMemory::BlockMemory(std::size_t size) : memory_(take_counted(size)), size_(size) {
  if (kFillsMemory) std::memset(data(), 0xa5, size);
}

// By turns it gives every type of number a very large value, and a very small one.
void poison_in_tests(std::span<std::byte> scratch) {
  static std::atomic<unsigned> turns = 0;
  if (kFillsMemory) std::ranges::fill(scratch, std::byte(turns++ % 2 == 0 ? 0x7e : 0xfe));
}

BlockMemory BlockMemory::holding(const Buffer& contents) {
  const std::size_t size = contents.size();
  if ((reinterpret_cast<std::uintptr_t>(contents.data()) | size) % kPageBytes != 0) {
    BlockMemory copy(size);
    std::memcpy(copy.data(), contents.data(), size);
    return copy;
  }
  return counting(contents);
}

BlockMemory BlockMemory::counting(const Buffer& contents) {
  bytes_in_use += in_whole_pages(contents.size());
  return {{const_cast<std::byte*>(contents.data()),
           [owner = contents](std::byte*) mutable {
             bytes_in_use -= in_whole_pages(std::exchange(owner, {}).size());
           }},
          contents.size()};
}

std::size_t block_bytes_in_use() { return bytes_in_use; }

Buffer zero_block(std::size_t size) {
  static const std::byte* const kZeros =
      map_pages(codec::kMaxBlockElements * sizeof(std::uint64_t), PROT_READ);
  return {nullptr, {kZeros, size}};
}

std::shared_ptr<void> writable_zeros(std::size_t size) {
  if (size > kMostClearedBytes)
    return {map_pages(size, PROT_READ | PROT_WRITE), [size](void* pages) { munmap(pages, size); }};
  void* zeros = std::calloc(size, 1);
  if (zeros == nullptr) throw std::bad_alloc();
  return {zeros, std::free};
}

}  // namespace tarn::workspace
