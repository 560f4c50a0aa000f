# A full folder could not be pruned

**Found by** an independent test of backups.

**What happened.** Every prune failed with no space left.

**Cause.** Ending an unfinished backup made a folder.

**Fix.** It removes the backup's claim instead, inside which the manifest is written.

**Tests.** `backups/full_backup_disk_cannot_be_pruned`.

**Cost.** None.
