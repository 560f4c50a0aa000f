# `settle` called a step saved that a restore had undone

**Found by** an independent model tester.

**Showed:** it said true beside an array of zeros, if the job began after the backup.

**Cause:** a restore suspected only the backup's jobs, and `settle` looked at no name.

**Fix:** a restore doubts every job that lists a restored name. `settle` throws beside a replaced array, and for a stranded step. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/settle_calls_a_step_saved_that_a_restore_undid`.

**Cost:** `settle` also throws after an undelete, until the job is accepted.
