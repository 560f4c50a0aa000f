// Gives a body's OpenMP regions a team of the size that their code may count on.
//
// A region runs on the body's own thread alone only while nothing shows that the program knows how
// many threads it would have in main.
#pragma once

#include "base/status.hpp"

namespace tarn::worker::openmp {

// Once, before main or any body runs.
void hook_own_modules();
// In the caller: whether the program may have learnt the size of a team.
bool counts_on_teams();
// Whether bodies can run beside the OpenMP library that the program has, if any.
Status check_runtime();

}  // namespace tarn::worker::openmp
