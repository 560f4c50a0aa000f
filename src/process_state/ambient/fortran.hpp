// libgfortran's options, which a Fortran main program sets from its flags, such as -fconvert and
// -fno-sign-zero, as it starts. A worker never runs that program.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace tarn::ambient {

// The latest values given to each of libgfortran's functions that set some.
using FortranOptions = std::map<std::string, std::vector<int>>;

// In a caller, before main.
void watch_fortran_options();
FortranOptions fortran_options();
// In a worker.
void adopt(const FortranOptions& options);

}  // namespace tarn::ambient
