# A resident step aborted its program at an array's new handle

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** another thread extended an array, the step put a box through the new handle, and an internal check ended the program.
- **Cause:** each entry point chose its own flushes, and `put` lacked the one for a copy under another handle.
- **Fix:** every operation passes `OpenStep::run_now`, which now sends a held copy's changes first unless the operation is known to be apart from it.
- **Tests:** `loops/resident_step_aborts_at_a_grown_array` and `resident_step_aborts_on_a_longer_handle`.
- **Cost:** none.
