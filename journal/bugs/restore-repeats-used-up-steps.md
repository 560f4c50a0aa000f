# A restore repeats Python steps whose results were used up elsewhere (open)

- **Found by** independent tests of named steps.
- **Shows:** another program delivers a job's daily results to a file, and removes them. After a restore, the job saves those days again, and they are delivered twice.
- **Cause:** a later step runs again if its results are gone, and their prefix or an array of its job is restored.
- **No rule can tell, for a prefix.** To resume, an operator removes a job's arrays and restores the prefix, and the later steps must then run. The cluster gets the same requests from the program that delivers results, as the file is outside it. In the case, that program doesn't even read them. To throw in both would stop every daily job from resuming.
- **Nor for a restore by names.** Take two runs that each begin with the step `forcing`. One saves `A/0`. After the backup the other saves `B/0`, and both arrays are removed. If `A` and `B` are two days of one job, restoring `A/0` must have `B/0` run again. If they are two members, it must not. The requests are the same, and so may be the script. Only a job's name that the user gives could tell them apart, and that would be a new interface. [Guessing from the names](restore-guessed-jobs-by-digits.md) was tried, and both skipped and repeated steps.
- **Tests:** `steps/restored_prefix_repeats_a_used_up_step` and `restore_by_names_takes_two_jobs_for_one`.
- **Since fixed** by [a ledger for each job](../ledger.md), which no longer follows values or guesses from a restore.
