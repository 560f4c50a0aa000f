# A prune took another cluster's damaged backup for its own

**Found by** an independent test of the fixes to backups.

**What happened.** After one bit flipped in the manifest of a lost cluster's only backup, its successor's plain prune deleted all of that backup.

**Cause.** Any cluster could remove a backup with a damaged manifest, as nobody can restore it. But the manifest might have been mended or copied back.

**Fix.** Only `--all-clusters` removes it.

**Tests.** `backups/prune_deletes_anothers_backup_with_a_damaged_manifest`.

**Cost.** A cluster's own damaged manifest also keeps all older files until then. Each prune says so.
