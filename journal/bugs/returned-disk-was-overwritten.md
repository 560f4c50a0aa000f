# A disk that came back after its loss was accepted was overwritten

- **Found by:** a reading of the manual's caveats, and then shown on real nodes.
- **Showed:** `recovery/returned_disk_is_overwritten`. A disk had only been unmounted. Put back, it caught up with the new history, and the only copy
  of the lost writes was erased without a word.
- **Cause:** logs of two epochs were compared only up to the loss. What lay beyond was replaced by the leader's snapshot.
- **Fix:** a log with commands beyond that point contradicts the later one, so its replica is kept as a rollback's proof is. That includes entries which
  it doesn't know to be committed. A follower makes the same check before it takes a snapshot of a later epoch. Such a replica casts no new
  doubt, and `--accept-loss` never empties another in its favour. If its group goes back to its history with no loss accepted, that counts as a rollback.
  A disk that has nothing beyond the loss catches up as before.
- **A second way:** the last replica had the whole log, and not its blobs. The returned disk applied the entry that gave those up, and deleted them
  (`recovery/returned_disk_loses_blocks_that_were_given_up`). It is now kept if its group still has such a block when it returns.
- **An independent test of the fix found two bugs.** A child that an emptied node bore by replaying a split passed for a returned disk
  (`recovery/empty_disk_passes_for_a_returned_one`), and now never does. And after a split, the steps to keep the disk's history resumed the later
  children, which erased it (`recovery/keeping_a_returned_disk_after_a_split_erases_it`). That node now gives those up, and the command refuses
  while any other has them.
- **It also found that the disk's catalog caught up,** if only blocks had been lost (`recovery/keeping_a_returned_disk_erases_a_replaced_array`). An
  array that had been removed since was then deleted from the kept history too. A replica that has missed a loss now waits three ticks for the disk's
  others to compare their logs, and is kept if any of them is.
- **And `tarn status` named a node of each history** if two disks came back in turn (`recovery/two_returned_disks_name_both_histories`). It now names the third.
- **What stays:** a catalog that lost nothing, or that has caught up before the lost groups' nodes answer, keeps its removals whichever history is chosen.
- **Cost:** the operator must empty the node. Until then its groups have two replicas, and wait for `tarn recover` if another restarts. A replica whose
  log begins after the loss is kept without knowing whether the entries between were writes.
- **Options that lost:** stopping the whole node would take replicas from sound groups. Setting its files aside automatically needs room for two stores.
- **Tests:** that case, `cli.Survey.AHistoryThatWasWrittenOff...` and
  `replication.Recovery.ADiskThatComesBackAfterAnAcceptedLossKeepsItsWrites`. Four tests in `store.Founding` required
  the disk to be overwritten. They now require it to be kept, and exact values once the operator has chosen. One of them now ends on the old history.
