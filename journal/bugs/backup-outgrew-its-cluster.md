# A backup did not fit a cluster like its own

**Found by** an independent test of backups.

**What happened.** Tags that took 20 MiB on each node took 160 MiB in the backup.

**Cause.** Each block's patch was folded into a blob of its own.

**Fix.** The index keeps the patches, and equal blobs of a block are stored and restored once.

**Tests.** `backups/backup_outgrows_its_own_cluster`.

**Cost.** Indices are larger. A cluster with under half as many groups still folds the patches.
