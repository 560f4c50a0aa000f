# A split waited for ever on full disks

**Showed** as `recovery/full_cluster_never_uses_added_machines`. Added machines stayed empty.

**Found by** an independent test of growth.

**Cause.** A split ended only once two voters of each child had all its blobs, and no group moved before that. Full disks couldn't fetch the blobs
that they lacked.

**Fix.** The catalog lets the groups move once the children have their logs. The parent keeps the children's first states until they have their blobs
too, which is what protects the copies on a voter that was away.

**Tests.** That case. The simulator checks the blobs when the parent logs `EndSplit`, and no longer when the catalog records the split.

**Cost.** A parent's checkpoints stay large for longer.
