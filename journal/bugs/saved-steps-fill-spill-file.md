# Saved steps kept the disk from another thread's loop

**Showed** as `loops/saved_steps_fill_spill_file`: beside overlapped steps that had been saved, a small loop was refused for want of disk.

**Cause.** A workspace keeps its saved blocks, as its snapshot is older than they are. Only its own chain could drop them.

**Fix.** Such pages are *expendable*: the pager drops them all when the spill file is full. A step that then wants one is replayed in a new
workspace. Dropping them whenever memory was short lost, as most overlapped steps beyond memory would then have run twice.

**Tests.** The case, and `workspace.Paging.GivesUpExpendablePagesOnlyWhenTheDiskIsFull`. **Cost.** That replay.
