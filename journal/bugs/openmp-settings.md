# OpenMP's settings were not those of a plain loop

**Showed** as nested teams of one thread, with no error, on a thread that a body had started and that had called `omp_set_max_active_levels(2)`.
**Found by** a tester (model) of the fix for [region-within-one-thread](region-within-one-thread.md), which had caused it. Trying the other settings showed more:

| what | cause |
|---|---|
| such a thread lost its levels, and lacked `OMP_SCHEDULE` | it took on two of the defaults, at its first region or call about sizes, over whatever it had set by then |
| its nested teams together passed `OMP_THREAD_LIMIT` | each region was limited by itself |
| a body read 0 levels, and could not set 0 or 1 | a worker tells OpenMP 0, and only more than 1 counted as the body's wish |
| a size that one iteration set reached only some later ones, and never `main` | it stayed with the worker's thread |

**Fix.** The settings are one struct, and part of the thread's state. Every call that reads or sets one goes through one hook. It gives a new thread the defaults first, with
OpenMP's own limit, and shows a body its own levels. An iteration that has changed them is not suspended, and one that leaves them changed makes its loop serial.

**Test.** `bodies/openmp_settings`.

**Cost.** A body that calls `omp_set_num_threads` with another number than `main`'s, and does not put it back, now runs serially, and says so. Launches have new fields.

**Tried.** On paper, staying parallel if each iteration sets before it reads. No worker knows whether another's iterations do.
