// Replaces every form of operator new and delete, so that the heap tracker sees them.
#include <new>

#include "allocate.hpp"  // Sanitizer builds compile this file into programs, which lack src/.

namespace {

using Alignment = std::align_val_t;
using Nothrow = const std::nothrow_t&;
using tarn::globals::heap::release;

constexpr Alignment kPlain{1};

// Inlined, so that the return address is that of the operator.
[[gnu::always_inline]] inline void* make(std::size_t size, Alignment alignment) {
  const void* caller = __builtin_return_address(0);
  ++tarn::globals::heap::allocations;
  while (true) {
    void* block = tarn::globals::heap::allocate(size == 0 ? 1 : size,
                                                static_cast<std::size_t>(alignment), caller);
    if (block != nullptr) return block;
    const std::new_handler handler = std::get_new_handler();
    if (handler == nullptr) throw std::bad_alloc();
    handler();
  }
}

[[gnu::always_inline]] inline void* try_make(std::size_t size, Alignment alignment) noexcept {
  try {
    return make(size, alignment);
  } catch (const std::bad_alloc&) {
    return nullptr;
  }
}

}  // namespace

// Each asks who called it, and this file may be compiled in one batch with its callers.
[[gnu::noinline]] void* operator new(std::size_t size) { return make(size, kPlain); }
[[gnu::noinline]] void* operator new[](std::size_t size) { return make(size, kPlain); }
[[gnu::noinline]] void* operator new(std::size_t size, Alignment alignment) {
  return make(size, alignment);
}
[[gnu::noinline]] void* operator new[](std::size_t size, Alignment alignment) {
  return make(size, alignment);
}
[[gnu::noinline]] void* operator new(std::size_t size, Nothrow) noexcept {
  return try_make(size, kPlain);
}
[[gnu::noinline]] void* operator new[](std::size_t size, Nothrow) noexcept {
  return try_make(size, kPlain);
}
[[gnu::noinline]] void* operator new(std::size_t size, Alignment alignment, Nothrow) noexcept {
  return try_make(size, alignment);
}
[[gnu::noinline]] void* operator new[](std::size_t size, Alignment alignment, Nothrow) noexcept {
  return try_make(size, alignment);
}

void operator delete(void* block) noexcept { release(block); }
void operator delete[](void* block) noexcept { release(block); }
void operator delete(void* block, std::size_t) noexcept { release(block); }
void operator delete[](void* block, std::size_t) noexcept { release(block); }
void operator delete(void* block, Alignment) noexcept { release(block); }
void operator delete[](void* block, Alignment) noexcept { release(block); }
void operator delete(void* block, std::size_t, Alignment) noexcept { release(block); }
void operator delete[](void* block, std::size_t, Alignment) noexcept { release(block); }
void operator delete(void* block, Nothrow) noexcept { release(block); }
void operator delete[](void* block, Nothrow) noexcept { release(block); }
void operator delete(void* block, Alignment, Nothrow) noexcept { release(block); }
void operator delete[](void* block, Alignment, Nothrow) noexcept { release(block); }
