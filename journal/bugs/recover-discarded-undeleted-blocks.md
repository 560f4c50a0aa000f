# `--accept-loss` discarded an undeleted array's blocks

**Showed** as `recovery/recover_discards_an_undeleted_arrays_blocks`. The surviving disk had missed a removal and an undelete, and the array came back
with zeros.

**Found by** an independent test of splits and recovery. Reading then found the reverse: a catalog that had lost both edits removed the array for
good.

**Cause.** A removed array that is kept gets a new ID. Nobody remembered the old one once every group had heard, so blocks under the other ID were
taken for garbage.

**Fix.** The catalog and each group keep an array's earlier IDs for as long as it exists. A group that has gone back hands the blocks on in the entry
that tells it of the doubts, before it serves. A catalog that has gone back keeps the array as a deleted one, since it cannot tell whether it was
undeleted.

**Tests.** That case, and `store.LostUndeletes`. `store.LostRemovals` expects a removed array's blocks to be freed, which is now right only if the
array is not kept. So it removes its arrays for good, with the same checks.

**Cost.** Fields in format 6, of 16 bytes for each such removal.

**What stays.** Undeletes that 0.4.0 made left no record.
