# A restart of every replica took a paused program's snapshot

- **Found by:** a review of [what the leases left](../silent-callers.md).
- **Showed:** the step failed with a lost snapshot, 3 s after the restart and well within its ten minutes.
- **Cause:** leases were only in memory, and a paused caller can't renew them.
- **Fix:** a node logs the leases of holders that have missed a renewal, and takes them up when it starts.
- **Cost:** a record in the log when a holder falls silent, and one when that ends. A killed program's old versions now outlast a restart, which
  begins their ten minutes again. A full disk still ends them.
- **Option that lost:** to log every lease would make each step that only reads write to every disk.
- **Test:** `store.Restores.APausedCallersSnapshotOutlastsRestartsOfEveryNode`.
- **What stays:** the step still gets that error if all three nodes go down before its caller has been silent for 1.5 s, and it stays silent after their start.
