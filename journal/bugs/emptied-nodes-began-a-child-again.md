# After an accepted loss, emptied nodes founded an empty rival of a group that served

- **Found by:** the simulator, in one of about 2,000 seeds of a build that ran the drills of splits and losses in nearly every run.
- **Showed:** a group with two whole replicas and a leader stopped for good, beside an empty group of the same ID in a later epoch. That group had retired.
  One with blocks could have been overwritten.
- **Cause:** a parent keeps its children's births for good, without their states. Emptied nodes that caught up with the parent made empty replicas of a child,
  with the voters that it had at its birth. It had since moved. `--accept-loss`, given for other groups, then let those first voters resume from nothing.
- **Fix:** a birth without a state gives a replica no voters, and on a repaired node makes none.
- **Cost:** none.
- **Since then:** [a replayed split could do the same](replayed-split-began-a-rival.md).
- **Tests:** `store.Entries/SplittingAndKeeping.AnEmptiedNodeBeginsNoChildAgainWithItsFirstVoters`.
