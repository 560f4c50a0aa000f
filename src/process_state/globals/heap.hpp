// Decides which heap blocks a global may own, and takes those from the arena.
//
// They are what the main thread allocates before main, but for Tarn's own blocks; what the
// program's modules and system libraries allocate on that thread afterwards; and what they allocate
// in a body whose changes go back to the caller. That includes their strings and paths: see
// string_blocks.hpp.
#pragma once

#include <optional>
#include <set>

#include "process_state/globals/allocate.hpp"
#include "process_state/globals/arena.hpp"

namespace tarn::globals::heap {

enum class Phase : std::uint8_t { kOff, kBeforeMain, kInMain, kInBodies };

// Enters kBeforeMain. The calling thread is taken to be the main thread. The modules are sorted,
// and must last.
void begin_tracking(std::span<const Range> own_modules, std::span<const Range> system_modules);
void enter(Phase phase);
Phase phase();
// While main runs: from now on the calling thread's blocks are treated as the main thread's.
void track_like_main();
// Likewise, while one lives.
class TrackedLikeMain {
 public:
  TrackedLikeMain();
  TrackedLikeMain(const TrackedLikeMain&) = delete;
  ~TrackedLikeMain();

 private:
  const bool was_main_;
};
// For a thread of an OpenMP team. Its blocks travel only in the room that the others leave. They
// stop being tracked once it has freed many, as the threads would wait for one another.
void track_as_member();

// Whether this thread is in a body's own code, in a launch whose changes go back to the caller.
[[gnu::tls_model("initial-exec")]] extern constinit thread_local bool is_in_bodys_code;

// No tracked block is freed while a Lock lives. Its thread's allocations are not tracked. Locks may
// nest.
class Lock {
 public:
  Lock();
  ~Lock();
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;

  Arena& arena() const;
  // The blocks that have been freed since kInMain or kInBodies was entered, but had to stay: the
  // pinned ones, and in a worker the caller's.
  const std::vector<Address>& freed() const;
  // The blocks that bodies' own code has allocated since then, and not freed.
  std::set<Address>& held() const;
};

// While one lives, its thread runs none of the program's code, so nobody asks who allocates.
struct Untracked {
  Untracked();
  Untracked(const Untracked&) = delete;
  ~Untracked();
};

// This needs no lock, and is async-signal-safe.
bool is_tracked(Address address);
// How much of a tracked block may be read.
std::size_t size_of(const void* block);

// Whether the running allocation, which returns to `caller`, is made by the program's own code or
// for one of its strings.
bool is_for_own_code(const void* caller);

}  // namespace tarn::globals::heap
