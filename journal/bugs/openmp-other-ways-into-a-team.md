# Combined OpenMP constructs had no team, and tasks could not use arrays

**Showed** as a team of one for `parallel sections` and dynamic schedules, and as a refused read in a task.

**Found by** a tester (model) of the fix for openmp-teams-and-arrays.

**Cause.** Only `GOMP_parallel` was hooked, and a thread left its `Team` before the barrier at which waiting tasks run.

**Fix.** Every function that starts a team is hooked, and each thread meets a barrier before it leaves.

**Tests.** `bodies/openmp_combined_constructs` and `bodies/openmp_tasks`.

**Cost.** One more barrier for each team.
