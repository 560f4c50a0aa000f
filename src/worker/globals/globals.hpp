// Carries the global variables that a program changed from the caller to its workers.
//
// Both are processes of one executable. docs/internals/globals.md gives the method and its limits.
// A program must be linked with the options of the CMake target tarn_globals_link.
#pragma once

#include <optional>

#include "base/buffer.hpp"
#include "base/status.hpp"

namespace tarn::globals {

// Call each once in every process: from the executable's .preinit_array, which comes before any
// library's static initialisers; and after all the initialisers, just before main would run.
void mark_load();
void mark_start();

// In the caller, at each launch: what main changed, and what the static initialisers wrote, but for
// large tables. It is at most about 36 MiB unless the changes are scattered. Unchanged globals give
// the same bytes as last time. Any thread may call it.
Buffer capture();

// After a worker has answered `refused` with kOtherTables: makes this capture and all later ones
// carry more of the tables. Empty if `refused` carried them all.
std::optional<Buffer> capture_more_than(const Buffer& refused);

// In a worker, while no body runs: makes the globals as they were in the caller at that capture,
// also where an earlier apply() or a body changed them. A caller without an executable of its own
// sends an empty buffer, which changes nothing.
//
// Applying the same bytes again is much quicker than applying others.
// kOtherTables means that the static initialisers gave other tables here than in the caller.
// After a fault, no body may run until another apply() succeeds. The message is for the user.
Status apply(const Buffer& captured);

// In a worker: whether a fault at `address` came from a pointer that a global held in the caller,
// to memory that only the caller has. Async-signal-safe.
bool is_callers_address(const void* address);

}  // namespace tarn::globals
