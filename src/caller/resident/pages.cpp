#include "caller/resident/pages.hpp"

#include <sys/mman.h>

#include <atomic>
#include <cstdint>

namespace tarn::resident {

Pages::Pages(std::size_t bytes) {
  constexpr std::size_t kHuge = std::size_t{2} << 20, kMargin = 4096, kStagger = 4416;
  static std::atomic<std::size_t> made;
  // Like indices of two arrays get unlike places in the caches.
  const std::size_t lead = kMargin + made++ % 29 * kStagger;
  const bool is_huge = bytes >= kHuge / 2;
  const std::size_t size = lead + bytes + kMargin + (is_huge ? 2 * kHuge : 0);
  void* const map = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (map == MAP_FAILED) throw std::bad_alloc();
  if (is_huge) madvise(map, size, MADV_HUGEPAGE);
  const std::size_t skipped = is_huge ? -reinterpret_cast<std::uintptr_t>(map) % kHuge : 0;
  data_ = {static_cast<std::byte*>(map) + skipped + lead, [=](std::byte*) { munmap(map, size); }};
}

}  // namespace tarn::resident
