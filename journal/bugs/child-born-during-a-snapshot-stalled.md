# A group never resumed if its replicas were born while a snapshot was on its way

**Showed** in about one run in ten of `recovery/recover_discards_a_disk_that_missed_a_split` on a busy machine. After `--accept-loss`, some groups had
a leader whose followers stayed in recovery.

**Found by** repeating that case, and by CI.

**Cause.** Read from the replicas' states. An emptied node asked for a child's snapshot, and then bore the child from its parent's log. As a replica
of an earlier epoch it ignored the snapshot, and the new epoch could not begin without it.

**Fix.** A replica acknowledges a snapshot that ends at its own last commit.

**Tests.** That case, which meets the race only by chance.

**Cost.** None.
