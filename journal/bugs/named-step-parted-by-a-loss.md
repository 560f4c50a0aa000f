# An accepted loss parted a named step's record from its writes

**Showed** as `store/named_step_parted_by_a_loss`. Of 24 steps that the surviving replica had missed, a second run skipped 22 though some of their writes were gone, and applied 2 again on
top of what was left.

**Found by** reading.

**Cause.** The record is in one group, the writes are in many, and each goes back by itself.

**Fix.** Nothing can bring the lost part back, so such a step throws. Each group that a named transaction writes keeps a receipt, made by the entry that applies the writes. The record
lists those groups, and a step is skipped only if each has its receipt. A prepare that meets a receipt of its name is refused, and is an error if the record is gone. A block that is put
back spoils the later receipts of its array in that group. A step that is wholly lost runs again. `tarn recover --accept-loss` says what may have happened.

**Tests.** That case, `store.StoreTest.ANamedCommitThatALossHasParted...` and `blocks.Calls.AReceiptLasts...`.

**Cost.** A receipt takes 17 bytes in a checkpoint and about 80 in memory, until its array is removed. Skipping a step takes a round to the groups that it wrote, which must serve. Group
entries and state 4 gain fields. A block that goes back far also spoils steps that wrote only its neighbours. Steps that earlier releases saved have no receipts.

**Tried.** Refusing every name from before a loss lost: it stops jobs that lost nothing, and misses a step whose record is gone. Sessions' records can't stand in for receipts, as
they are dropped once acknowledged.

**Later.** A tester (model) found that `settle` of a name still went by the record alone: of 96 steps it called 15 saved whose write was gone, and 16 not saved whose write was there. It now
throws for both, and the same store test checks that. A "yes" is checked against the receipts that the record lists. No group knows whether another has gone back, so that is done in every
cluster, and a group with no leader is passed over after 2 s: it must not stop an answer where nothing was lost. So a "yes" still goes by the record for such a group, and for a step some of
whose arrays have been removed. A "no" is checked against every group, which must serve, but only if the recording group has ever gone back.
[A step that is wholly lost](lost-step-runs-after-its-successor.md) can still run out of order.
