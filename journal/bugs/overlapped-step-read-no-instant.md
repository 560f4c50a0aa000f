# An overlapped step read a state of no instant

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** with one node paused for half a second, a reading `step_async` saw the previous step without a write that had been saved before it.
- **Cause:** the arrays of the unsaved steps beneath it were listed after the check of its snapshot, which gives up the lock. A step that was saved meanwhile was missed, so the reads were never validated.
- **Fix:** they are listed before the check.
- **Tests:** `loops/overlapped_step_reads_a_state_of_no_instant`.
- **Cost:** none.

The same tester found a second way, with no fault. If such a step's function threw, its reads were never validated, so
the program got an error about a state that never was. They now are, and the step throws `Conflict` instead
(`loops/overlapped_step_throws_from_a_state_of_no_instant`).
