# A rename and back makes a restored job refuse its undone steps (open)

- **Found by** an independent test of named steps, and by the seeded test at seed 11.
- **Shows:** a job's array is set aside and restored, the job resumes, and the array is renamed and back. The remaining undone steps then throw. No answer is wrong.
- **Cause:** not confirmed. An array counts as restored only while its latest name is the one that the restore gave it.
- **Tried:** nothing yet.
- **Test:** `steps/rename_and_back_refuses_undone_steps`.
- **Since fixed** by [a ledger for each job](../ledger.md), which no longer follows values or guesses from a restore.
