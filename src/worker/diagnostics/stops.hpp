// The calls with which C and Fortran stop a program. In a worker they crash the body instead.
#pragma once

#include <string>

namespace tarn::diagnostics {

// Once, before any body runs.
void redirect_stops();

// Gives the cause of this thread's next crash.
void foretell_crash(std::string cause);
// Null if none was given. Async-signal-safe. The text lasts until another is given.
const char* take_foretold_cause();

[[noreturn]] void stop(std::string cause);

}  // namespace tarn::diagnostics
