# A resident step that ran out of memory aborted, or saved zeros

- **Found by:** two independent model testers, in 0.6.0.
- **Showed:** under `ulimit -v`, a step that fits on the workers called `std::terminate`. A `put` that threw `bad_alloc` left its elements marked as assigned, and the step saved zeros there.
- **Cause:** a copy's lists of writes grow after it has been fetched, in code that could not be left half done.
- **Fix:** a program with a limit on its address space or data keeps its loops on the workers, as its copies could also take room that `main` needs. If an allocation fails all the same, the copies are dropped and the step fails with an error.
- **Tests:** `loops/resident_step_aborts_under_a_memory_limit` and `resident_put_that_runs_out_of_memory_saves_zeros`. Both now stay on the workers, so no test reaches the second rule.
- **Cost:** under such a limit, small steps run as slowly as in 0.5.0.
