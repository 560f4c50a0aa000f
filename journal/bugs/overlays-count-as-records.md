# A step is refused at a third of the blocks that it may write

**Open.** It **showed** as a refusal at one block for each 2.8 KiB of `--memory`, where 0.2.0's manual said one for each KiB
(`loops/step_refused_below_block_limit`). The step writes nothing. The manual's table of limits now admits it, which is no fix.

**Found by** the review of 0.2.0.

**Cause.** Up to 128 changes that an earlier loop has left in a block stay in memory, at 64 bytes each, and count as part of its record.

**Tried.** On paper, keeping blocks whole once overlays take much of the limit. The step doesn't know how many blocks are still to come, so that must begin early. A step
that fits today would then put whole blocks on disk for a few elements each, and might not fit there.
