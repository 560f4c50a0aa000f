# The operator could not forget a user's job

**Found by** an independent model tester.

**Showed:** `tarn job list` showed the job, and `forget` said that there was none.

**Cause:** a change always took the caller's own jobs.

**Fix:** `tarn job` and `tarn restore` take `--user`, and the error says so. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/operator_cannot_forget_a_users_job`.

**Cost:** none.
