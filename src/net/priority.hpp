// How the kernel is asked to share a core between event loops and users' code.
#pragma once

namespace tarn::net {

// On trial. The letters of $TRIAL_SCHEDULING choose among the candidates: 's' short slices for
// loops, 'n' the greatest niceness for bodies, 'i' the idle class for bodies, '0' no niceness for a
// worker's other threads, '1' one session for a local cluster.
bool is_on_trial(char candidate);

// Each applies to the calling thread, and is only advice.
void run_promptly();
void run_in_background();

}  // namespace tarn::net
