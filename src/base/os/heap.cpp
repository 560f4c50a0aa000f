#include "base/os/heap.hpp"

#include <malloc.h>

#include <algorithm>

namespace tarn::os {

// Lists come and go by the megabyte, and keeping their pages saves faulting them in again. But each
// arena keeps its own, which malloc_trim() can't take back, so a small memory gets few arenas.
void fit_heap(std::uint64_t memory_bytes, std::uint64_t threads) {
  constexpr std::uint64_t kMiB = 1 << 20;
  const std::uint64_t memory = memory_bytes != 0 ? memory_bytes : ~std::uint64_t{0};
  const auto arenas = std::clamp<std::uint64_t>(memory / (128 * kMiB), 1, 2 * threads + 8);
  mallopt(M_ARENA_MAX, static_cast<int>(arenas));
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(std::clamp(memory / 64, kMiB, 32 * kMiB)));
  mallopt(M_TRIM_THRESHOLD,
          static_cast<int>(std::clamp(memory / 16 / arenas, 2 * kMiB, 128 * kMiB)));
}

}  // namespace tarn::os
