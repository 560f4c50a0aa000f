# Later iterations kept the first from setting a global

**Showed** as a loop that never ended (`bodies/first_iteration_sets_up`).

**Found by** the review of 0.2.0.

**Cause.** Iteration 0 was suspended before its write, and iteration 1 never gave the thread back.

**Fix.** The first iteration starts first on its worker, and keeps its thread through its first 64 waits.

**Tests.** The case.

**Cost.** Up to 64 round trips on one thread of each loop.

**Tried.** A watchdog can't tell this from long iterations, and would run those serially or twice. A later iteration has a
[fix of its own](later-iteration-starved.md).
