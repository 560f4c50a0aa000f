# A step after an overlapped one read a stale value

- **Found by:** an independent test of the loop engine.
- **Showed:** another program saved a value while a `step_async` ran. The next step read the old value. If it only read, it threw `Conflict`. If it threw because of the value, the
  program got an error that had been true at no instant of the call.
- **Cause:** any step joined the chain of a save that was going on, and so used a snapshot from before its call. Only its save checked that.
- **Fix:**
  - A plain step waits for the saves first, as it did before returning anyway.
  - A `step_async` first asks the groups whether anybody else has written any array of the snapshot. If so, it too waits and takes a new one.
  - One that only reads is then checked at its end only if it read an array that an unsaved step had written.
  - If such a step throws, it waits for those saves, since it may have seen values that are never saved. A fault of the cluster is still thrown at once.
- **Not chosen:** to check the reads only when the step throws. Stale values would still reach the program's variables, and a step that only reads would still conflict.
- **Tests:** `engine/step_after_overlapped_one_reads_stale`, `engine/reading_step_conflicts_after_overlapped_one`, `OverlappedSteps.ReadWhatWasSavedBeforeTheirCall` and
  `OverlappedSteps.ThrowNothingThatRestsOnAFailedSave`.
- **Tests that changed:** `OverlappedSteps.FailWithTheOneBefore` and `loops/failed_save_keeps_locks` need a step that begins on top of a save which then fails. That step is now a
  `step_async`, and in the second test the rival writes once it has begun. They expect what they did.
- **Cost:** a round to the groups of all open arrays for each overlapped step. No step overlaps while others keep writing an open array, and a plain step never does.
