# Results of two arrays mixed instants

- **Found by** an independent test of the fix for results in Python.
- **Showed:** `f(u) - f(v)` was negative, though `u` was never below `v`.
- **Cause:** origins were compared only with others of the same array.
- **Fix:** an operation first notes every group's index. Values that meet must all have held at the instant of one of them, or they raise `Conflict`.
- **Tests:** `xarray/own_functions_of_two_arrays_mix_instants` and `test_results_of_two_arrays_meet_only_if_they_share_an_instant`.
- **Cost:** an operation that reads into Python makes one more round to all groups, and one to its arrays'. It waits up to 2 s for a group that doesn't answer.
- **Lost on paper:** to require the earlier array to be unchanged. `f(busy) - f(still)` could then never finish.
- **Test changed:** `test_a_mask_is_of_the_state_that_it_is_applied_to` applied an outdated mask to an array that was made later, which is of no instant. It now makes that array first.
- **Also found,** by an independent test of this fix: a removed scratch array made its results conflict (`xarray/results_of_scratch_arrays_can_be_combined`), and a group that was down held up every operation and write. It is now waited for once. Meanwhile a thread's own write counts as a rival's.
