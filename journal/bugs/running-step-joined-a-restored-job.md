# A running step joined its restored job

**Found by** an independent model tester.

**Showed:** day 5 went into the renamed array and the restored ledger, so the next run skipped it.

**Cause:** nothing ruled out a job's running steps, or kept it from the arrays that it had left.

**Fix:** restoring or forgetting a job rules them out. A step also can't write what holds undone steps, or an array whose name has gone to another since its program opened it. An 8,193rd `settle` no longer fails unrelated steps. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/step_in_flight_joins_a_restored_job`, and `catalog.JobLedgers`.

**Cost:** none known.
