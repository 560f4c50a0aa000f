// Blocks that bodies seem to have leaked, and that are too many to travel with every launch.
//
// A disguised pointer may lead to one all the same. So their pages are *abandoned*: no process
// makes another block there, and one that lacks their contents faults.
#pragma once

#include "process_state/globals/address_space.hpp"

namespace tarn::globals {

inline constexpr const char* kUsedAbandonedBlock =
    "used memory that an earlier loop's body allocated. No plain pointer led to it, and there was "
    "too much of it to send, so it was taken for a leak. Keep plain pointers to such blocks, or "
    "allocate them in main";

// In the caller, with the heap's lock: from now on a use of these pages ends the program, and says
// why.
void close_abandoned(const Range& pages);

}  // namespace tarn::globals
