# `--accept-loss` discarded a disk that had missed a split

**Showed** as `recovery/recover_discards_a_disk_that_missed_a_split`, in which an array that one disk held whole read as zeros, and as
`recovery/split_never_ends_after_a_loss`.

**Found by** an independent test of splits and recovery.

**Cause.** A child of which no node had a log was begun again empty, though a replica of its parent held its blocks. Its log then began at 0, and the
parent waited for it to pass the index of the split.

**Fix.** The command finds the latest replica of a forebear that still has the blocks. Once that has resumed and retired, its node works out the
child's first state from it. The parent frees its own copies when the children are whole, and a node keeps a replica that has missed a split until all
the children serve. A split ends whatever index the children have.

**Tests.** Those cases, and the simulator's drill of a loss in mid-split.

**Cost.** New fields in messages.

**Options that lost.** A parent that simply split again would bear rivals to those of its children that live on elsewhere.
