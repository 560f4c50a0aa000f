// libgfortran's table of units is each process's own, so a body must not use a unit that main has
// open. All its threads share it, so a body that opens one runs in the program.
#pragma once

#include <set>

namespace tarn::ambient {

// Before main, or before any body runs.
void watch_fortran_units();
// In a worker, likewise: the procedures that take a unit, such as ftell.
void watch_procedures_of_units();
// In a worker, on one thread at a time: takes the numbers that `newunit` has given the caller, so
// that it gives bodies others.
void reserve_fortran_units(const std::set<int>& callers);
// Those that main has open or, in a worker, bodies.
std::set<int> open_fortran_units();

// Whether this code of the runtime's only hands a body's statement to libgfortran.
bool passes_on_a_statement(const void* code);

// In a worker: whether a body has tried to open a shared one since close_bodies_units(). Quick.
bool have_bodies_opened_units();
inline constexpr const char* kOpensUnit =
    "its body opens a Fortran unit, which all of a worker's iterations would share. Read the file "
    "in main, and pass the values";
// While no body runs.
void close_bodies_units();

}  // namespace tarn::ambient
