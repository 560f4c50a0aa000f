// Gives a body's OpenMP regions a team of the size that their code may count on.
//
// A region runs on the body's own thread alone only while nothing shows that the program knows how
// many threads it would have in main.
#pragma once

#include "base/status.hpp"
#include "process_state/ambient/settings.hpp"

namespace tarn::worker::openmp {

// Once, before main or any body runs.
void hook_own_modules();
// In the caller: notes whether the program may have learnt the size of a team, and the like.
void describe_teams(ambient::Settings& settings);
// In a worker, before a launch's bodies run.
void adopt(const ambient::Settings& settings);
// Whether bodies can run beside the OpenMP library that the program has, if any.
Status check_runtime();

}  // namespace tarn::worker::openmp
