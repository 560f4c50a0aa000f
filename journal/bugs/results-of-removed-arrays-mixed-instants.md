# Results of removed arrays mixed instants

**Showed:** `xarray/results_of_removed_arrays_mix_instants`. Two accounts always held 100. Their results, computed in Python on either
side of a transfer, added up to 105 once another program had removed both.

**Cause:** `share_an_instant` guessed that removed arrays were scratch arrays, and let their results meet. Once an array is gone, nothing
tells whether it was written or replaced before that.

**Fix:** the exception is deleted. Such results raise `Conflict`, which advises `.load()`. A thread's own removal still counts as that.

**Test changed:** `xarray/results_of_scratch_arrays_can_be_combined` required the guess for removals by another thread or program. It now
requires the refusal, and that its advice works.
