# Added nodes undo writes after a rollback that nobody adopts

**Open.** It shows as `store/unseen_rollback_beside_added_nodes`. Three founders are rolled back in place to before two nodes were added, and all five are started.
A write to the whole array is acknowledged, and after one restart part of it is gone.

**Found by** a checker (a model) that compared the tests which [adoption](../copies.md) replaced with their successors. The old ones rolled disks back in place, and the
new ones adopt copies. Release 0.3.0 passes the case.

**Cause.** A group that had moved has two majorities: the founders, by their old logs, and its later members. The guards that kept the added nodes out are gone.

**Why it is open.** [No protocol cures this](restored-nodes-started-late.md#what-cant-be-fixed-while-a-restore-leaves-no-sign) in every order of starting while the rollback leaves
no sign. `tarn restore --adopt` is that sign, and the manual requires it.
