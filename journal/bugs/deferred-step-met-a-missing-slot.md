# A deferred step threw `std::out_of_range`

- **Found by:** an independent test of the loop engine.
- **Showed:** another thread extended or removed an array while two deferred loops that used it were waiting.
- **Cause:** the guess of what a loop uses looked up the slots of its handles without a check.
- **Fix:** it leaves out those that have gone, and the loop then fails as any would.
- **Test:** `engine/deferred_step_aborts_after_a_removal`.
- **Cost:** none.
