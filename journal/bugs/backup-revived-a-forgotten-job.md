# A backup revived a forgotten job in a new cluster

**Found by** a review, and reproduced by an independent model tester.

**Showed:** after a move, restoring one old array brought the job's ledger back, and this year's step was skipped.

**Cause:** backups did not say who had ever forgotten a job.

**Fix:** they do, and a whole restore brings that. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/restore_revives_a_forgotten_job_in_a_new_cluster`.

**Cost:** backups have format 4.
