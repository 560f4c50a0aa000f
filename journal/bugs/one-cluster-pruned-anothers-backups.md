# An empty cluster pruned the lost one's backups

**Found by** an independent test of backups.

**What happened.** The nightly commands of a new cluster hid the only copy of the data, and then deleted it.

**Cause.** Nothing looked at whose a backup was.

**Fix.** A manifest names its cluster and founding, and a prune counts only its own. A restore asks which backup is meant unless one cluster
was filled from the other. Refusing other clusters' backups was passed over, as a cluster filled for a drill would still prune the real
one's.

**Tests.** `backups/empty_clusters_backup_prunes_the_real_ones` and `backups/adopted_copy_prunes_the_originals_old_backups`. The second showed that guessing the author of a
backup of format 1, which names no founding, is unsafe for a prune.

**Cost.** An earlier cluster's backups, and those of format 1, stay until a prune has `--all-clusters`.
