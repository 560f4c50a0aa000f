# An exclusive step failed for an array that it only wrote

- **Showed:** in about one run in 30 of `Faults.OfEveryKindInLittleMemoryBreakNoPromise`. An exclusive step lasted 56 s, and then failed because `tarn::exclusive` did not list
  the receipts, of which it writes one element. It had written nothing. Its program had been paused for some seconds while a node was cut off.
- **Found by:** the fault test.
- **Cause:** each group lets a lock lapse by itself, and a group without a leader or a majority keeps it. The step lost its gate and kept other groups. Another locker passed
  the gate and waited for those, while the step's commit gave way to that locker. After 30 s of this deadlock the step let go of its locks to take more, and blamed
  the change that followed on an unlisted array.
- **Fix:** after each conflict, an exclusive step asks its gates whether they have let its lock go, with a `Lock` request for no arrays, which waits for nobody. If one has, it
  checks its reads, drops the rest and queues for the same locks again. It is then saved, or says that it lost its locks, as the manual promises.
- **Tests:** `loops/locks_lapse_in_part`, which gives the same message without the fix, and `recovery.Decisions.LapsedLocksAreTakenAnew...`.
- **Cost:** one log entry for each locked array after each conflict of an exclusive step.
- **A wrong guess:** that no other call had waited for over 11 s, and so that none was behind the step. The fault test's table leaves out calls that met an outage.
