# A node that died just after a write didn't prove a rollback

- **Found by:** an independent test of the fixes of recovery.
- **Showed:** `recovery/rollback_unseen_after_a_quick_crash`. Two nodes were rolled back and vouched for. The third returned with a saved write, which vanished with no array in doubt.
- **Cause:** a replica logged its commit index only once that had stood still for a tick. The entry looked uncommitted, so the new leader cut it off.
- **Fix:** it logs that within 4 ms, and `tarn status` shows the logged index.
- **Cost:** one more sync on each replica after a burst of writes.
- **Tests:** that case, and `store.Rollbacks.AreProvedByANodeThatLostPowerJustAfterTheWrite`.
- **The last milliseconds [can't be closed](../../docs/internals/replication.md#what-no-design-can-see).** A write is acknowledged without the third
  voter, so that one can always die holding the entry and no word of its commit. A plain power cut leaves the same three disks.
- **Options that lost:** to doubt every entry that is cut off after `tarn recover` would mark all arrays and end all keys after most power cuts under
  load. To log each commit on a majority before its acknowledgement would double the time of a write, and hide the loss whenever that majority is the one to go back.
