# An iteration was suspended while it held a library's lock

**Showed** as a loop that never ended (`bodies/openmp_critical`).

**Found by** the review of 0.2.0.

**Cause.** The next iteration on that thread waited for libgomp's lock. libgfortran locks a unit in the same way.

**Fix.** Those locks are counted, and an iteration that holds one, or is in a region, keeps its thread while it waits. If its fiber ends
there, the worker is replaced.

**Tests.** The case, and `bodies/fortran_unit_is_locked`.

**Cost.** Such reads take a round trip each. A read in a region no longer makes its loop serial.
