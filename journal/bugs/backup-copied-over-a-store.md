# A backup that was unpacked over a store left neither state

**Showed.** The newer log served over the older blobs, which were then collected (`store/backup_copied_over_a_store`).

**Found by.** A tester (model) of the operator's commands.

**Cause.** Segments have random names, so those made after the backup stayed, and had the highest sequence numbers.

**Fix.** The file `log-list` names the segments. A node that finds a needed one that is not listed refuses to start, and says why.

A tester (model) of the operator's tools then unpacked a backup of 0.2.0, which has no list, over an upgraded store. That brings an empty
`disk.lock`, which this version never leaves, so an empty one beside a list is refused too.

**Tests.** That case, and `PosixDiskTest.RefusesAnEarlierVersionsBackupOverAStore`.

**Cost.** One more sync for each new segment. A backup of an earlier release that leaves out `disk.lock` is not noticed.

**Tried.** Refusing every unlisted segment that has frames would also refuse a good backup that `rsync` keeps up without `--delete`.
