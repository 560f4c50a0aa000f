# A node that died just after a write could not prove its loss

**Showed** as `recovery/rollback_unseen_after_a_quick_crash`. The other two disks were rolled back and vouched for, and no array was put in doubt.

**Found by** an independent test of the fixes for rollbacks.

**Cause.** An idle replica logged that its entries were committed only after two ticks, or 300 ms, and not at all when it was stopped.

**Fix.** It logs that within 4 ms, with any other sync, and when it is stopped. `applied` in `tarn status --json` now gives what the disk has, and
no longer what only memory has. The case waits for that number, so it relies on both changes.

**Tests.** That case. `store.Rollbacks.AreProvedByANodeThatLostPowerJustAfterTheWrite` cuts the power 10 ms after the write, and asks for no status.

**Cost.** One more sync after each pause of over 2 ms between writes. A write that comes during that sync waits for it.

**What stays.** Those 4 ms and one sync. No design closes the gap, because a write is acknowledged before the third node need have it at all.

**Options that lost.** Acknowledging a write only once its commit is logged doubles every write's time, and leaves that gap. Doubting every array when
a node returns with an uncommitted entry would follow most honest uses of `tarn recover` after a power cut.
