// What the linker's --wrap option makes the executable call in place of the usual functions.
#include <cxxabi.h>

#include <cerrno>
#include <cstring>

#include "worker/globals/allocate.hpp"
#include "worker/globals/heap.hpp"
#include "worker/globals/local_statics.hpp"

namespace {

namespace heap = tarn::globals::heap;

// Libraries free or grow blocks from malloc unseen, so these are tracked only where they must be.
bool before_main() { return heap::phase() == heap::Phase::kBeforeMain; }

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void* __wrap_malloc(std::size_t size) {
  ++heap::allocations;
  return before_main() ? heap::allocate(size, 1, __builtin_return_address(0)) : std::malloc(size);
}

void* __wrap_calloc(std::size_t count, std::size_t size) {
  ++heap::allocations;
  std::size_t bytes = 0;
  if (!before_main() || __builtin_mul_overflow(count, size, &bytes)) {
    return std::calloc(count, size);
  }
  void* block = heap::allocate(bytes, 1, __builtin_return_address(0));
  return block != nullptr ? std::memset(block, 0, bytes) : nullptr;
}

void* __wrap_aligned_alloc(std::size_t alignment, std::size_t size) {
  ++heap::allocations;
  return before_main() ? heap::allocate(size, alignment, __builtin_return_address(0))
                       : std::aligned_alloc(alignment, size);
}

int __wrap_posix_memalign(void** block, std::size_t alignment, std::size_t size) {
  ++heap::allocations;
  if (!before_main()) return posix_memalign(block, alignment, size);
  *block = heap::allocate(size, alignment, __builtin_return_address(0));
  return *block != nullptr ? 0 : ENOMEM;
}

void* __wrap_realloc(void* block, std::size_t size) {
  ++heap::allocations;
  const auto old_size = heap::tracked_size(block);
  if (!old_size && block != nullptr) return std::realloc(block, size);
  void* moved =
      before_main() ? heap::allocate(size, 1, __builtin_return_address(0)) : std::malloc(size);
  if (moved != nullptr && old_size) {
    std::memcpy(moved, block, std::min(size, *old_size));
    heap::release(block);
  }
  return moved;
}

void __wrap_free(void* block) { heap::release(block); }

int __wrap___cxa_guard_acquire(std::int64_t* guard) {
  const int first = abi::__cxa_guard_acquire(guard);
  if (first != 0) tarn::globals::begin_local_static(guard);
  return first;
}

void __wrap___cxa_guard_release(std::int64_t* guard) {
  abi::__cxa_guard_release(guard);
  tarn::globals::end_local_static(guard);
}

}  // extern "C"
#pragma GCC visibility pop
