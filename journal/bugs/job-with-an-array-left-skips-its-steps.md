# A job with one array left skipped its steps

**Found by** an independent test of [the ledger](../ledger.md). 0.5.0 ran these steps, or threw.

**Showed:** `steps/job_with_an_array_left_skips_its_steps`. A user removes a job's result, and runs the job again on an array of another name. If any
other array of the job's is left, such as a log or another series under the same prefix, every step is skipped, and the new array stays empty.

**Cause:** the ledger listed a job's arrays, and not each step's. It refused only once all of them are gone.

**Considered, and not built:**

| rule | why it falls short |
|---|---|
| Refuse a skip if any array has gone since the job's last saved step. | A daily job that drops its oldest day would be refused each night. |
| List each step's arrays, and refuse a skip if all of those are gone. | It cures two series under one prefix, but not a log that every step writes. The daily job is refused on its oldest days. |
| Refuse a skip if the program has created an array that the job doesn't list, and the job has lost one. | It guesses. Another program may have created the array. |
| Excuse an array that a later step of the job has read. | A last step that sums the result up makes it look like an intermediate. |
| Excuse a removal by the program that saved the step. | A notebook runs the job, removes the result and runs it again, all in one program. |

No rule can tell the two apart. A job that saves `x`, saves its mean and removes `x` makes the same calls when it resumes as when it is run again for `y`, since
a step that is skipped doesn't say what it would write.

**Fix:** a saved step throws if an array that it may have written is gone, unless the job said that it had finished with it, by `remove_intermediate`. Each listed
name keeps the first and last step that wrote it, and not each step its names, so a step takes 8 more bytes. New steps, and those outside that span, are not stopped. A
replacement stands for what it replaced. A large job remembers its missing arrays until the next removal of one of its own.

With a new array each day, and the last one released, the ledger alone took 3 µs for a step after 40,000 others, and 1 µs for a skip.

**Cost:** a job that removes its intermediates with plain `remove` is refused when it resumes, unless a later step has saved that name again. The error names
the call, and `tarn job accept` lets it go on.

**Tests:** that case, `catalog.JobLedgers`, the ledger's model and the seeded counting job.
