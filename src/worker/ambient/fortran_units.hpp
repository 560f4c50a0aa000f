// libgfortran's table of units is each process's own, so a body must not use a unit that main has
// open.
#pragma once

#include <set>

namespace tarn::ambient {

// Before main, or before any body runs.
void watch_fortran_units();
// In a worker, on one thread at a time: takes the numbers that `newunit` has given the caller, so
// that it gives bodies others.
void reserve_fortran_units(const std::set<int>& callers);
// In the caller.
std::set<int> open_fortran_units();

}  // namespace tarn::ambient
