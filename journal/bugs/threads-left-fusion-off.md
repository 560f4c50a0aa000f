# Two threads could leave Dask's fusion switched off

- **Found by:** an independent reading of the code, as a lead.
- **Showed:** when two threads optimized graphs at once, the second ran with fusion on, and the program's setting then stayed off.
- **Cause:** each set and restored Dask's one configuration.
- **Fix:** they take turns.
- **Test:** `test_threads_that_optimize_at_once_leave_dasks_settings`.
- **Cost:** only one of a program's threads optimizes such a graph at a time.
