// Knows where the heap blocks that a global may own begin and end.
//
// It tracks what the main thread allocates: before main, all but Tarn's own blocks, and afterwards
// the small ones that the executable's own code asks of operator new. A tracked block starts as
// zeros, so that it holds no stale pointers, and is a whole number of words.
#pragma once

#include <optional>

#include "globals/address_space.hpp"
#include "globals/allocate.hpp"

namespace tarn::globals::heap {

// After main starts, larger blocks are not tracked.
inline constexpr std::size_t kMaxLateBlockBytes = std::size_t{1} << 20;

enum class Phase : std::uint8_t { kOff, kBeforeMain, kInMain };

// The thread that enters kBeforeMain is taken to be the main thread.
void enter(Phase phase);
Phase phase();

// False if a sanitizer, or another allocator, has replaced Tarn's operator new.
bool sees_allocations();

// No tracked block is freed while a Lock lives. Its thread's allocations are not tracked, and that
// thread must not free a tracked block. Locks may nest.
class Lock {
 public:
  Lock();
  ~Lock();
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;
};

std::optional<Range> find(const Lock& lock, Address pointer);

// Tracks the block if need be, and makes freeing it do nothing until forget().
void pin(const Lock& lock, const Range& block);
void forget(const Lock& lock, const Range& block);

std::optional<std::size_t> tracked_size(const void* block);

}  // namespace tarn::globals::heap
