# A node on a later backup never caught up if its groups had other voters then

**Showed** as `store/later_backup_with_other_members`. If the other nodes restarted too, its groups stopped.

**Found by** a tester (model) of the operator's commands, and the last two causes by reading.

**Cause.** There were three.

- A replica gave up its log only when most of that log's own voters contradicted it, and those may not exist.
- The tombstone of a group that had moved away in the lost history told the real voters that their group had moved on.
- An idle group never logged that its era was committed, so after a restart it might not see the contradiction at all.

**Fix.** A majority of other members prevails too, if the replica is one of them. Each of the log's own voters must contradict it, have no log,
or be silent, unknown to them and newer than one of them. A tombstone keeps its lineage, and is not reported to a log of another history. The commit of an era is logged.

**Tests.** That case, `store.Founding.ALaterBackupWithOtherMembers...`, which also restarts all nodes, and `replication.Recovery.AnIdleGroupRemembers...`.

**Cost.** One more record for each replica after a restart. Tombstones in log records 3 gain 40 bytes for each era. Queries name their voters.

**Tried.** Counting only those that have caught up left the groups stopped after a power cut. Counting every intact majority would let two stray disks erase a true log before its own voters had answered.
The first fix let any majority prevail that had caught up, or that didn't know the silent voters. Nodes that were left in place at a restore then erased a whole, true log, as a
tester (model) of it found (`store.OldOrEmptyDisk/Heirs.ThatWereCutOff...`, `store.Founding.NodesThatHaveForgotten...`). A later backup whose voters are older than the real ones, and gone, looks just like
that true log. It is kept, and the node needs an empty folder. That is still open, as `store/later_backup_with_silent_voters`.
So is a second node with such a backup, while the first still remembers the lost voter.
Those that merely lack a commit don't count, as two former members may rightly do so.

**Since then,** [a restore makes a new cluster](../copies.md), which has replaced the guesses about added nodes.
