# A routine `accept_job` hid a restore

**Found by** an independent model tester.

**Showed:** a program that accepted its scratch array skipped two days that a restore had undone.

**Cause:** the call accepted every difference. It also dropped the names of renamed results, whose removal then went unseen.

**Fix:** it covers only its program's own changes. What the job itself has renamed stays listed. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/routine_accept_job_hides_a_restore`, and `catalog.JobLedgers`.

**Cost:** other changes need `tarn job accept`. Each edit has 8 more bytes.
