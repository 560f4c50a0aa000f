# A job with one array left skips its steps (open)

**Found by** an independent test of [the ledger](../ledger.md). 0.5.0 ran these steps, or threw.

**Shows:** `steps/job_with_an_array_left_skips_its_steps`. A user removes a job's result, and runs the job again on an array of another name. If any
other array of the job's is left, such as a log or another series under the same prefix, every step is skipped, and the new array stays empty.

**Cause:** the ledger lists a job's arrays, and not each step's. It refuses only once all of them are gone.

**Considered, and not built:**

| rule | why it falls short |
|---|---|
| Refuse a skip if any array has gone since the job's last saved step. | A daily job that drops its oldest day would be refused each night. |
| List each step's arrays, and refuse a skip if all of those are gone. | It cures two series under one prefix, but not a log that every step writes. The daily job is refused on its oldest days. |
| Refuse a skip if the program has created an array that the job doesn't list, and the job has lost one. | It guesses. Another program may have created the array. |

A cure probably has the job say which of its removals it means, as `accept_job` does for replacements, and refuses a skip after any other.
