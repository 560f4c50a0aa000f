// Carries the global variables that a program changed from the caller to its workers.
//
// Both are processes of one executable. docs/internals/globals.md gives the method and its limits.
// A program must be linked with the options of the CMake target tarn_globals_link.
#pragma once

#include "base/buffer.hpp"
#include "base/status.hpp"

namespace tarn::globals {

// Call once in every process, after the static initialisers and just before main would run.
void mark_start();

// In the caller, at each launch: what main changed, and what the static initialisers wrote if that
// was little. It is empty if there is neither, and at most about 20 MiB unless the changes are
// scattered. Unchanged globals give the same bytes as last time. Any thread may call it.
Buffer capture();

// In a worker, while no body runs: makes the globals as they were in the caller at that capture,
// also where an earlier apply() or a body changed them. An empty buffer is a valid capture.
//
// Applying the same bytes again is much quicker than applying others.
// After a fault, no body may run until another apply() succeeds. The message is for the user.
Status apply(const Buffer& captured);

// In a worker: whether a fault at `address` came from a pointer that a global held in the caller,
// to memory that only the caller has. Async-signal-safe.
bool is_callers_address(const void* address);

}  // namespace tarn::globals
