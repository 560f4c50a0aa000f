# A restore misjudged which named steps it had undone

- **Found by** independent tests of named steps and of backups, and by the seeded test.
- **Showed:** Python jobs skipped the days after the backup, or repeated them once the restore was taken back or a neighbour was restored. Steps that 0.4.0 saved from Python were skipped or repeated. In C++, a job that swaps two arrays repeated its steps on a restored cluster, an idle step ran after its input was restored, a second run skipped a phase, and a job that makes an array a day could not resume.
- **Cause:** guesses were taken for proof. A restore deleted the marks of steps in folders that looked restored. Any array that had ever been restored counted as restored after the step. A partial record replaced a whole one.
- **Fix:** a restore notes on a mark that its step is undone, and the step runs only if its results stay away. Marks come back with their results. An array counts as restored only under the name that the restore gave it. Where a C++ step's name is in question, what its function writes decides. A step of 0.4.0 that may be undone throws.
- **Tests:** `steps/restored_daily_job_skips_later_days`, `old_python_steps_are_wrong_after_a_restore`, `undone_restore_makes_python_steps_count_twice`, `daily_job_cannot_resume_after_renaming_aside`, and the other cases there whose names speak of restoring.
- **Cost:** a restore by name lists all steps, and makes a write for each mark that it touches. After a restore from before the upgrade, the user's later Python steps of 0.4.0 throw, whatever they wrote.
- **Tried:** taking a folder for restored if all its steps' results were. That repeated an unrelated job's steps, and missed a job that shared its folder. Leaving out all a user's names after one clash stopped their other jobs.
- **Later:** it still [knew a job by its steps' names](restore-guessed-jobs-by-digits.md).
