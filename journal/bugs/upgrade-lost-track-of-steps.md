# The upgrade from 0.5.0 lost track of steps

**Found by** an independent model tester.

**Showed:** a step was skipped after its renamed result was removed, and so were steps that 0.5.0's restore had undone. A job that was stopped as it replaced an array was refused.

**Cause:** the conversion ignored the arrays' present and former names, the restore's notes on marks, and the successors that the groups had yet to hear of.

**Fix:** it reads all three. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/upgrade_forgets_renamed_results`, `upgrade_skips_steps_that_a_restore_undid` and `upgrade_refuses_a_job_stopped_in_a_replacement`.

**Cost:** none. Ledgers that 0.6.0 has already converted can't be mended.
