// In the program: takes what a body can use without being handed it, for install.hpp.
#pragma once

#include "process_state/ambient/openmp.hpp"
#include "process_state/ambient/settings.hpp"

namespace tarn::process_state {

// Once, before main. OpenMP's regions are then left to `run`.
void watch_program(openmp::RunRegion run);

// The calling thread's and its process's. It comes before the runtime sets errno.
ambient::Settings capture_settings();

}  // namespace tarn::process_state
