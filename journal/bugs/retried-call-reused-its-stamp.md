# A cached block outlived an accepted loss

**Showed** as `recovery/loop_reads_a_lost_write_after_an_accepted_loss`. A running program's loops read 7 where the array had 0.

**Found by** an independent test that followed a lead from reading the code.

**Cause.** A block's stamp is the call that last changed it. A call that a loss has undone can be retried, and then gives the same stamp to other
contents.

**Fix.** Each block comes with a digest of the losses that its group knows of, and a cached copy counts only if that is equal too. Checks for
conflicts already refuse an index of a lost history, and the fingerprint in a backup also covers the blob and the patch.

**Tests.** That case.

**Cost.** Eight bytes each way for each block read. Every cache is filled again after a loss.

**Options that lost.** A stamp that includes the index of its entry cannot be known before the commit, so a worker could no longer keep the blocks
that it has just written.
