#include "storage/staging.hpp"

#include <sys/mman.h>

#include <new>

#include "storage/disk.hpp"

namespace tarn::storage {
namespace {

// A node that moves only small blobs never pays for a large area.
constexpr std::size_t kMostSmallBytes = std::size_t{128} << 10;

// Mapped afresh, since heap memory that has been touched is already in small pages.
StagingPool::Area map_large_area() {
  constexpr std::size_t kSize = StagingPool::kLargeBytes;
  void* const mapping =
      ::mmap(nullptr, 2 * kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  void* aligned = mapping;
  std::size_t room = 2 * kSize;
  std::align(kSize, kSize, aligned, room);
  ::madvise(aligned, kSize, MADV_HUGEPAGE);  // Only a hint.
  // A fork would make it copy-on-write, which splits the page and can lose a direct read.
  ::madvise(mapping, 2 * kSize, MADV_DONTFORK);
  return {
      {static_cast<std::byte*>(aligned), [mapping](std::byte*) { ::munmap(mapping, 2 * kSize); }},
      kSize};
}

}  // namespace

StagingPool::Area StagingPool::take(std::uint64_t bytes) {
  if (bytes <= kMostSmallBytes) {
    const auto small = std::make_shared<MutableBuffer>(bytes, kPageSize);
    return {{small, small->data()}, bytes};
  }
  if (idle_.empty()) return map_large_area();
  Area area = std::move(idle_.back());
  idle_.pop_back();
  return area;
}

void StagingPool::give(Area area) {
  if (area.size == kLargeBytes) idle_.push_back(std::move(area));
}

}  // namespace tarn::storage
