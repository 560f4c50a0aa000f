// Lets a worker keep what the initialiser of a function-local static wrote, until the caller's
// globals next change. Otherwise every apply() would undo it.
#pragma once

namespace tarn::globals {

// `guard` is the compiler's flag for the static. An initialiser that throws has no end.
void begin_local_static(const void* guard);
void end_local_static(const void* guard);

}  // namespace tarn::globals
