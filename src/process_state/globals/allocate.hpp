// The tracked heap's side of the allocation functions.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tarn::globals::heap {

// How often this thread's part of the program has allocated memory.
[[gnu::tls_model("initial-exec"),
  gnu::visibility("default")]] extern constinit thread_local std::uint64_t allocations;

// What the running body has allocated and not freed.
struct Tally {
  bool is_counting = false;
  std::size_t bytes = 0;

  // Either block may be null.
  void add(void* block);
  void remove(void* block);
};
[[gnu::tls_model("initial-exec")]] extern constinit thread_local Tally tally;

// `caller` is the code that asked. Null means that memory ran out.
[[gnu::visibility("default")]] void* allocate(std::size_t size, std::size_t alignment,
                                              const void* caller);
[[gnu::visibility("default")]] void release(void* block);

}  // namespace tarn::globals::heap
