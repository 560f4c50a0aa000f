// The tracked heap's side of the allocation functions.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tarn::globals::heap {

// How often this thread's part of the program has allocated memory.
[[gnu::tls_model("initial-exec"),
  gnu::visibility("default")]] extern constinit thread_local std::uint64_t allocations;

class Watcher {
 public:
  virtual void note_allocated(void* block, const void* caller) = 0;
  virtual void note_freed(void* block) = 0;  // It may be told twice, and of any block.

 protected:
  ~Watcher() = default;
};

// What the running body has allocated and not freed.
struct Tally {
  bool is_counting = false;
  std::size_t bytes = 0;
  Watcher* watcher = nullptr;

  // Either block may be null.
  void add(void* block, const void* caller);
  void remove(void* block);
  // For one that a library frees, whoever allocated it.
  void forget(void* block) const {
    if (watcher != nullptr) watcher->note_freed(block);
  }
};
[[gnu::tls_model("initial-exec")]] extern constinit thread_local Tally tally;

// `caller` is the code that asked. Null means that memory ran out.
[[gnu::visibility("default")]] void* allocate(std::size_t size, std::size_t alignment,
                                              const void* caller);
[[gnu::visibility("default")]] void release(void* block);

}  // namespace tarn::globals::heap
