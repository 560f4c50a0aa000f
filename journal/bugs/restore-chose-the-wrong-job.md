# `restore --job` took the wrong user's job, and too few arrays

**Found by** an independent model tester.

**Showed:** the owner's unrelated job lost its later steps. An array that only later steps wrote stayed away, and the job went on with zeros. For a taken name the command advised `--as`, which it refuses.

**Cause:** it chose among users by who owned the arrays, and took names only from the backup's ledger.

**Fix:** it chooses by what both ledgers list, brings all of that, and otherwise asks for `--user`. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/restore_takes_back_another_users_job`, `restored_job_lacks_an_array_of_its_later_steps` and `restoring_a_job_advises_an_option_that_it_refuses`.

**Cost:** a job can't be restored while one of its arrays that the backup has is in place.
