# An export lost its array's named steps

- **Found by** an independent test of named steps.
- **Showed:** a job that was resumed on an exported, removed and imported array saved all its steps again.
- **Cause:** receipts stayed in the cluster.
- **Fix:** an export writes those of its snapshot into the attribute `_TarnSteps`. An import, or a save from Python, turns that back into receipts.
- **Test:** `steps/imported_export_takes_steps_twice`.
- **Cost:** 32 bytes in the file for each step. A job that starts its next run from a restart file makes the same calls as one that resumes. So if it reuses its steps' names, C++ now throws, and it needs new ones.
