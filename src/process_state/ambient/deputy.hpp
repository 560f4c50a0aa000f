// A worker that runs a serial loop is the program's deputy. What would fail a parallel loop for
// lack of the program's state only sends a serial one to the program.
#pragma once

#include "process_state/ambient/settings.hpp"

namespace tarn::ambient::deputy {

// In a worker, before any body runs.
void watch_calls();
// Before launches. `settings` is null unless it is one of a serial loop.
void appoint(const Settings* settings);

// These do nothing unless this worker is a deputy. The launch is given up once the fiber stops,
void send_to_program();
// which these make it do at once, if it is in a body's code.
void send_to_program_now();
void note_synchronisation();  // If the program has other threads.
// The launch goes on, but only its failure can be kept, which leaves the program as it was. False
// unless this worker is a deputy.
bool go_on_as_trial();

}  // namespace tarn::ambient::deputy
