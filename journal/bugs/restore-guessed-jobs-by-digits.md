# A restore knew a job by the digits in its steps' names

- **Found by** an independent test of named steps, and a review of the earlier fix.
- **Showed:** after `run/april` was restored, the step `may` was skipped though its result was gone. Restoring one job's prefix made another job add its later results to a sum a second time.
- **Cause:** nothing recorded which steps and arrays are one job's. Names that differed only in digits, or a shared prefix, stood for that.
- **Fix:** programs now [leave that evidence](../../docs/internals/named-steps.md#restoring). Where it doesn't settle a step, the step throws and says how to go on.
- **Tests:** `steps/restored_job_skips_a_step_of_another_series` and `restores_know_jobs_by_what_they_did`.
- **Cost:** one more write for each Python step, and for each array that a job's program writes or renames. A restore by name lists all receipts. Neither was timed. A job that has removed all its arrays throws for its later steps once any array of its user's is restored.
- **Lost on paper:** to throw for every later step whose results are gone. No job that saves an array a day could then resume.
- **Test changed:** `jobs_survive_drawn_changes` runs its daily job in a program of its own. Two jobs in one program count as one, and restoring only one of them can now throw. `jobs_in_one_program_survive_drawn_changes` keeps them in one program, allows only that error, and checks the counts after following its advice.
- **Left:** if another program uses a result up, and the result's prefix is restored, the step runs again. So does one whose result the job wrote to a file. [No rule can tell](restore-repeats-used-up-steps.md).
- **Also found,** by an independent test of this fix: two jobs that began with one step passed for one, so restoring the first's prefix repeated the second's steps. Those now throw (`steps/restoring_one_member_repeats_anothers_steps`). After a restore by names they still run again, if the second job has no array left.
