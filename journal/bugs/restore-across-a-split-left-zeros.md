# A restore across a split left zeros

**Found by** an independent test of backups.

**What happened.** After a split and a power failure, a restore succeeded with 491,520 values missing.

**Cause.** One written block was taken to mean that all of its group's were, though an earlier try may have had smaller groups.

**Fix.** A commit claims all its blocks. After a conflict, each block is asked about.

**Tests.** `backups/restore_during_a_split_leaves_zeros`.

**Cost.** A repeated batch takes a request for each block.
