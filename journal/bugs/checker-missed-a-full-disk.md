# The fault checker took a rightful refusal for a violation

- **Showed:** a write that was refused while every disk was full counted as an error that no outage explains.
- **Found by:** the fault test, once its checker had been [made strict again](weakened-tests.md).
- **Cause:** the test fills a disk by limiting the size of files, so the system says "File too large". The checker knew only "full" and "No space left".
- **Fix:** it knows those words too (c09d5cc).
- **Tests:** `faults.Verdict.ARefusalForRoomIsExcusedOnlyWhileAllDisksAreFull`.
- **Cost:** none. A model that did not write the change checked it: the words excuse nothing in another outage, beside one full disk, or over 3 s
  after the outage, and never a `Conflict` or a wrong answer. As before, they would also excuse a read that failed for room in that outage.
- **Tried:** nothing else is recorded.
