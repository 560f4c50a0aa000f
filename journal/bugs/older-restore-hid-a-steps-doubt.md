# A restore of an older backup hides a later backup's doubt about a step

- **Found by:** an independent test of Python's named steps, with seed 29 of the drawn jobs.
- **Showed:** two Python jobs shared one program. A backup held some steps in doubt, an older backup was restored, and then the later one. Those steps ran again unasked, their successor was skipped, and a count of 10 was saved as 9.
- **Cause:** by reading, the older restore notes on each step's mark that it is undone, and the later that it may be. Notes have no order, and the first wins.
- **Fix:** none. Replacing one note by the other in one entry needs a new kind of entry in the groups' logs.
- **Tests:** `steps/doubt_in_a_backup_leaves_a_step_undone`.
- **Cost:** none.
- **Tried:** letting the doubt win. Jobs that must resume after a restore were then refused, in all six seeds that were run and in two other cases.
- **Since fixed** by [a ledger for each job](../ledger.md), which no longer follows values or guesses from a restore.
