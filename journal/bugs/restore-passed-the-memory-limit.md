# Backups and restores passed the memory limit

**Found by** an independent test of backups.

**What happened.** Nodes with 64 MiB took over 100.

**Cause.** Each job held packs of 16 MiB.

**Fix.** Blobs are read one at a time, and a batch is at most a 32nd of the memory. Those nodes now take 27 MiB to back up and 36 to
restore. A group's index is still held whole.

**Tests.** `backups/restore_passes_the_memory_limit`.

**Cost.** Small nodes write smaller packs.
