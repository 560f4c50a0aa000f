# An accepted loss just after a split zeroed a block

- **Found by:** the simulator, in one of about 6,200 seeds.
- **Showed:** at 85fe6bb5, `simulate 4570 1` gave "counter 5 gave 0, though 1 had been saved".
- **Cause:** a parent dropped its children's first states once most of their voters stood alone. The third voter had missed the split. On its return it
  took the parent's snapshot, which had no blocks, before the children's. The other two disks were lost in between, so no log had the block any more.
- **Fix:** the parent keeps those states until every voter of each child has saved that child's log. A dead voter holds that up only until it is replaced.
  So a returning voter gets the children from the very snapshot that takes the parent's blocks, and keeps the blobs that they name.
- **Cost:** while a voter is down, the parent's checkpoints hold a second index of its blocks. Each `Divide` asks every voter twice, at the same time.
- **Option that lost:** the voter could refuse the parent's snapshot until it has the children. It would have to learn which of them have moved away,
  and the parent would lack a voter for as long as any child lacked a leader.
- **Tests:** `store.Splitting.AVoterThatMissedItHoldsEveryBlockAtEachStepOfItsReturn`. The simulator's drill of accepted losses now aims at that moment,
  and the planted bug is `split-ends-without-a-voter`.
