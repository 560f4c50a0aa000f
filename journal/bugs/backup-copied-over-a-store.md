# A backup that was unpacked over a store left neither state

**Showed.** The newer log served over the older blobs, which were then collected (`store/backup_copied_over_a_store`).

**Found by.** A tester (model) of the operator's commands.

**Cause.** Segments have random names, so those made after the backup stayed, and had the highest sequence numbers.

**Fix.** The file `log-list` names the segments. A node that finds a needed one that is not listed refuses to start, and says why.

**Tests.** That case.

**Cost.** One more sync for each new segment. A backup of an earlier release has no list, and is not noticed.
