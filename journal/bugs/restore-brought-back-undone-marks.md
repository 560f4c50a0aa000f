# Restoring a side array brought back the marks of undone steps

- **Found by** an independent test of named steps, which ran the seeded test in one program at seed 22.
- **Showed:** a job that had been reset in a named step skipped steps, and counted 2 for 4, after another array of its program was restored by name.
- **Cause:** the restore brought back all the job's marks, even those that its backup had as undone.
- **Fix:** such a mark comes back only with one of its step's results.
- **Test:** `steps/restoring_a_side_array_skips_a_fresh_jobs_steps`.
- **Cost:** none is known.
