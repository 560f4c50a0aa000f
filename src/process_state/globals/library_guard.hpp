// Keeps a worker's bodies from using a library in another state than the caller's.
//
// The pages of such a library are closed. A fault is noted, and check_libraries() then has the
// launch given up, before any of its results has left the thread.
#pragma once

#include "process_state/globals/changes.hpp"
#include "process_state/globals/globals.hpp"

namespace tarn::globals {

// While no body runs: opens the libraries that bodies may use with this capture, and closes the
// others.
Status admit_libraries(const Changes& changes);

// For the handler of SIGSEGV, on any thread: whether it was such a fault, and the thread may go on.
// A body may not. It would open the library to all the others, which may not be safe in it.
bool absorb_library_fault(Address address, bool in_body);

}  // namespace tarn::globals
