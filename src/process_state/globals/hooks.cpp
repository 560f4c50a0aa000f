#include "process_state/globals/hooks.hpp"

#include <dlfcn.h>
#include <malloc.h>

#include <cerrno>
#include <cstring>

#include "process_state/globals/heap.hpp"
#include "process_state/globals/linking.hpp"

namespace {

namespace heap = tarn::globals::heap;

// False if a sanitizer or another allocator comes before this library.
bool has_free() {
  Dl_info own{};
  Dl_info found{};
  return dladdr(reinterpret_cast<void*>(&has_free), &own) != 0 &&
         dladdr(dlsym(RTLD_DEFAULT, "free"), &found) != 0 && own.dli_fbase == found.dli_fbase;
}

// Main may hand its blocks to any library to free.
bool is_tracking() {
  const heap::Phase phase = heap::phase();
  if (phase != heap::Phase::kInMain) return phase != heap::Phase::kOff;
  static const bool kHasFree = has_free();
  return kHasFree;
}

bool is_tracked(const void* block) { return heap::is_tracked(tarn::globals::address_of(block)); }

void* allocate(std::size_t size, std::size_t alignment, const void* caller) {
  ++heap::allocations;
  return heap::allocate(size, alignment,
                        is_tracking() || heap::phase() == heap::Phase::kOff ? caller : nullptr);
}

void* reallocate(void* block, std::size_t size, const void* caller) {
  void* moved = allocate(size, 1, caller);
  if (moved != nullptr && block != nullptr) {
    std::memcpy(moved, block, std::min(size, heap::size_of(block)));
    heap::release(block);
  }
  return moved;
}

// The definition that this library hides.
template <class Function>
Function* next(Function*& found, const char* name) {
  if (__atomic_load_n(&found, __ATOMIC_RELAXED) == nullptr)
    __atomic_store_n(&found, reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name)), __ATOMIC_RELAXED);
  return __atomic_load_n(&found, __ATOMIC_RELAXED);
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void* __wrap_malloc(std::size_t size) { return allocate(size, 1, __builtin_return_address(0)); }

void* __wrap_calloc(std::size_t count, std::size_t size) {
  std::size_t bytes = 0;
  if (!is_tracking() || __builtin_mul_overflow(count, size, &bytes)) {
    ++heap::allocations;
    void* block = std::calloc(count, size);
    heap::tally.add(block, __builtin_return_address(0));
    return block;
  }
  void* block = allocate(bytes, 1, __builtin_return_address(0));
  return block != nullptr && !is_tracked(block) ? std::memset(block, 0, bytes) : block;
}

void* __wrap_aligned_alloc(std::size_t alignment, std::size_t size) {
  return allocate(size, alignment, __builtin_return_address(0));
}

int __wrap_posix_memalign(void** block, std::size_t alignment, std::size_t size) {
  *block = allocate(size, alignment, __builtin_return_address(0));
  return *block != nullptr ? 0 : ENOMEM;
}

void* __wrap_realloc(void* block, std::size_t size) {
  if (block == nullptr || is_tracked(block))
    return reallocate(block, size, __builtin_return_address(0));
  ++heap::allocations;
  heap::tally.remove(block);
  void* moved = std::realloc(block, size);
  heap::tally.add(moved, __builtin_return_address(0));
  return moved;
}

void __wrap_free(void* block) { heap::release(block); }

// Any library may be handed a tracked block to free or grow, as getline is. A sanitizer has these
// two to itself.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void free(void* block) noexcept {
  static void (*found)(void*) = nullptr;
  if (block == nullptr) return;
  heap::tally.forget(block);
  is_tracked(block) ? heap::release(block) : next(found, "free")(block);
}

void* realloc(void* block, std::size_t size) noexcept {
  static void* (*found)(void*, std::size_t) = nullptr;
  heap::tally.forget(block);
  return is_tracked(block) ? reallocate(block, size, nullptr) : next(found, "realloc")(block, size);
}
#endif

}  // extern "C"
#pragma GCC visibility pop

namespace {

char* duplicate(const char* text) {
  const std::size_t size = std::strlen(text) + 1;
  void* block = allocate(size, 1, __builtin_return_address(0));
  return static_cast<char*>(block != nullptr ? std::memcpy(block, text, size) : nullptr);
}

std::size_t usable_size(void* block) {
  return is_tracked(block) ? heap::size_of(block) : malloc_usable_size(block);
}

// One function of libgfortran's, which has no public name, calls malloc for all results, and for
// nothing else that outlasts a statement.
const void* fortran_result_maker = nullptr;
const void* executable_start = nullptr;

void* allocate_for_fortran(std::size_t size) {
  const void* caller = __builtin_return_address(0);
  if (fortran_result_maker == nullptr) fortran_result_maker = caller;
  if (caller != fortran_result_maker || !is_tracking()) return std::malloc(size);
  void* block = allocate(size, 1, executable_start);
  if (is_tracked(block)) heap::Lock().arena().put_last(tarn::globals::address_of(block));
  return block;
}

}  // namespace

void tarn::globals::track_fortran_results() {
  using Trim = void (*)(std::size_t * length, char** result, std::size_t size, const char* text);
  for (const Object& library : program_objects()) {
    // The library frees some results itself.
    if (!library.file_name().starts_with("libgfortran.") || !has_free()) continue;
    const auto trim = reinterpret_cast<Trim>(dlsym(RTLD_DEFAULT, "_gfortran_string_trim"));
    if (trim == nullptr) return;
    executable_start = executable().area().data();
    redirect(library, "malloc", reinterpret_cast<Address>(allocate_for_fortran));
    // The first call shows which function that is.
    std::size_t length = 0;
    char* result = nullptr;
    trim(&length, &result, 1, "x");
    heap::release(result);
  }
}

void tarn::globals::redirect_malloc() {
  redirect("aligned_alloc", __wrap_aligned_alloc);
  redirect("memalign", __wrap_aligned_alloc);
  redirect("posix_memalign", __wrap_posix_memalign);
  redirect("strdup", duplicate);
  redirect("malloc_usable_size", usable_size);
  redirect("malloc", __wrap_malloc);
  redirect("calloc", __wrap_calloc);
  redirect("realloc", __wrap_realloc);
  redirect("free", __wrap_free);
}
