# Another user's array stopped a job

**Found by** an independent model tester.

**Showed:** a private array under a name that the job had released made all its steps throw.

**Cause:** any holder of a listed name counted. Any user's `create` also freed a name that a restore had left vacant.

**Fix:** another user's array counts only if the job can read it and has not finished with the name. A vacant name stays listed, and admits just the array that was created. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/anothers_private_array_stops_a_job`, and `catalog.JobLedgers`.

**Cost:** each change of shares makes large jobs check all their names once.
