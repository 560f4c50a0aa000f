# `main`'s OpenMP schedule did not reach bodies

**Showed** as another division of a `schedule(runtime)` loop among a team's threads.

**Found by** a tester (model) of the fix for openmp-teams-and-arrays.

**Cause.** Only the number of threads travelled.

**Fix.** The schedule travels with it.

**Tests.** `bodies/openmp_runtime_schedule`.

**Cost.** None.
