// Knows where the heap blocks that a global may own begin and end.
//
// It tracks what the main thread allocates: before main, all but Tarn's own blocks, and afterwards
// the small ones that the program's own modules ask of operator new. A tracked block starts as
// zeros, so that it holds no stale pointers, and is a whole number of words.
#pragma once

#include <optional>

#include "worker/globals/address_space.hpp"
#include "worker/globals/allocate.hpp"

namespace tarn::globals::heap {

// After main starts, larger blocks are not tracked.
inline constexpr std::size_t kMaxLateBlockBytes = std::size_t{1} << 20;

enum class Phase : std::uint8_t { kOff, kBeforeMain, kInMain };

// Enters kBeforeMain. The calling thread is taken to be the main thread. `own_modules` are sorted,
// and must last.
void begin_tracking(std::span<const Range> own_modules);
void enter(Phase phase);
Phase phase();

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
