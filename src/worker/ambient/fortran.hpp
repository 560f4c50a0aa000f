// How libgfortran lays out unformatted files, which a Fortran main program sets from its flags,
// such as -fconvert, as it starts. A worker never runs that program.
#pragma once

#include <map>
#include <string>

namespace tarn::ambient {

// The latest argument of each of libgfortran's functions that sets one.
using FortranOptions = std::map<std::string, int>;

// In a caller, before main.
void watch_fortran_options();
FortranOptions fortran_options();
// In a worker.
void adopt(const FortranOptions& options);

}  // namespace tarn::ambient
