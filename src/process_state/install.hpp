// In a worker: makes the process as the program was at a capture. Each thread that runs bodies then
// takes on the calling thread's state through an ambient::Ambient.
#pragma once

#include "process_state/ambient/openmp.hpp"
#include "process_state/ambient/settings.hpp"
#include "process_state/globals/globals.hpp"

namespace tarn::process_state {

// Once, before any body runs. OpenMP's regions are then left to `run`.
void watch_worker(openmp::RunRegion run);

// Only one thread may call these two.

// Whether install() would change nothing.
bool is_installed(const ambient::Settings& settings, const Buffer& variables,
                  globals::Access access);
// While no body runs. It also drops what earlier bodies have left. Faults are globals::apply()'s.
Status install(const ambient::Settings& settings, const Buffer& variables, globals::Access access);

}  // namespace tarn::process_state
