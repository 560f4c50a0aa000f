// What a calling thread can know of the floating-point exception flags that its loops raise.
//
// Only a serial loop gives a plain loop's flags. So a parallel one that raises a flag which its
// caller watches is run again serially, and any other flag is unknown until it is next cleared.
// A program that can read them without a call gets all that the workers' threads have raised.
#pragma once

#include <cfenv>

namespace tarn::ambient {

// Any parallel loop raises FE_INEXACT, as any function of the C library may.
inline constexpr int kWatchableFlags = FE_ALL_EXCEPT & ~FE_INEXACT;

struct FlagKnowledge {
  int cleared = 0;  // By the program itself, at any time, so it may test them.
  int unknown = 0;

  void note_clearing(int flags) {
    cleared |= flags & kWatchableFlags;
    unknown &= ~flags;
  }
};
// The calling thread's.
[[gnu::tls_model("initial-exec")]] extern constinit thread_local FlagKnowledge flag_knowledge;

// `raised` is what it is known to have raised.
void note_parallel_loop(int raised);

// Of the first among them, such as "FE_INVALID".
const char* name_of_flag(int flags);

}  // namespace tarn::ambient
