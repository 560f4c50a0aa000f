# A full disk could not be freed

Cases: `store/full_disk_cannot_be_freed`, `store/scattered_writes_wedge_a_full_disk`.

**How it showed.** Writes went on in the log until the reserve was gone. No array could then be removed, and nodes could not start.

**Cause.** Only blobs were refused for lack of room.

**Fix.** Nodes tell their peers when they are short of room, and a leader refuses elements and patches once most voters are. A few thousand elements
are still taken while half the reserve is left, as they were before. A refused write is itself settled in the log, so a program that
kept trying could still have used up the rest: on a cramped disk the log now reuses small segments.

Going by the leader's own disk lost: one full disk must stop nothing, and two full followers stop everything.

**Tests.** `store.BadDisks` (`Patches...`, `AProgramThatKeepsTrying...`), which replaces the first case, as that is slow; the second case.

**Cost.** Each node asks for its free space twice a second. Scattered writes fail on disks with under 256 MiB free, where they used to go on for a while.

**Limits.** If another program fills one disk of three, that node still logs the others' writes out of its reserve; it can run out if its saved
states pass 1 MiB. It then can't log a removal, and stays failing until somebody frees its disk (`hangs/full_disk_uses_up_its_reserve`, which is expected to fail). After another program fills two disks, up to half a second's writes are still admitted.

**A test that was replaced.** `store.Transactions.ASnapshotDoesNotStarve` required one snapshot beside busy writers to take a lock. One that meets a pause of
the writers rightly needs none, and the measurements shifted the simulated timing so that it did. The test now requires ten snapshots to succeed, and locks to be used.
