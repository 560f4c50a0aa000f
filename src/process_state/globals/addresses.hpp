// Gives a worker its caller's addresses, so that no word of a global ever needs changing.
#pragma once

#include <vector>

#include "process_state/globals/address_space.hpp"

namespace tarn::globals {

// In a worker, before any initialiser has run: reserves the addresses around the caller's modules,
// heap and stack, and moves the shared modules to where the caller has them. If it has something
// else there, it starts again, as Linux will then place that elsewhere.
void take_callers_addresses();

// Those that a worker moves, if it has the same build: all that the program needs, but for the C
// library, an allocator and Tarn, which are already at work. Sorted.
std::vector<Range> shared_modules();

// Whether this is a worker, and the program's own modules are where the caller has them.
bool has_callers_addresses();

// Whether this worker has the caller's build of the module, where the caller has it.
bool is_in_place(const Range& module);

// Whether all that this worker can use of the range is the caller's too. Async-signal-safe.
bool is_callers(const Range& range);

}  // namespace tarn::globals
