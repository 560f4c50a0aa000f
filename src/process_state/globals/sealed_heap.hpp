// Memory that is filled once, and is read-only from then on.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "process_state/globals/address_space.hpp"

namespace tarn::globals {

class SealedHeap {
 public:
  SealedHeap() = default;
  SealedHeap(const SealedHeap&) = delete;
  ~SealedHeap();

  // Takes all that `work` allocates on this thread, and then becomes read-only.
  void fill(absl::FunctionRef<void()> work);
  // Becomes writable, and lets `work` free those blocks.
  void empty(absl::FunctionRef<void()> work);

  bool holds(const void* block) const;
  void* allocate(std::size_t size, std::size_t alignment);

  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local SealedHeap* filling =
      nullptr;
  // The one whose blocks this thread may try to free, which does nothing.
  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local const SealedHeap* in_use =
      nullptr;

 private:
  std::span<const Range> chunks() const { return std::span(chunks_).first(count_); }

  std::array<Range, 32> chunks_;  // Each is at least twice the one before.
  std::size_t count_ = 0;
  Address next_ = 0;
  bool is_sealed_ = false;
};

}  // namespace tarn::globals
