# Gaps in Python's new transactions

- **Showed:** `dask.array.store` of a formula into its own array wrote everything, and then raised `Conflict`. A local task read older values than it had written. Two threads' named steps conflicted. With the file engine, groups and `a - a.mean()` mixed instants. A step passed on an exception that came of a state that never was, and missed reads in other processes.
- **Found by:** an independent test of the fix, before any release.
- **Cause:** formulas had a snapshot for each chunk. Any read in a task was taken for a chunk's. A step's look for its own name joined other steps. The engine's cache had been turned off for operations, and the methods of groups were no transactions. Only `tarn.Error` was explained, and only by names. Pickling left no trace.
- **Fix:** formulas are computed before a local graph starts. Only reads that Dask's arrays ask for use its snapshot. The cache is back, and a conflict undoes it. Any exception is checked against the claims, and pickling claims an array.
- **Tests:** in `xarray/`, `dask_store_writes_and_raises_conflict`, `local_task_reads_stale_after_its_own_write`, `named_steps_of_two_threads_conflict`, `engine_groups_and_weights_mix_instants`, `python_step_raises_from_a_state_of_no_instant` and `step_misses_reads_of_dasks_processes`.
- **Cost:** a local graph's formulas need room all at once, as on the cluster.
- **Also found,** by reading, and not reproduced: groups serve a replaced array for a moment after the catalog has removed it, so its claim could still hold. Its existence is now a premise.
