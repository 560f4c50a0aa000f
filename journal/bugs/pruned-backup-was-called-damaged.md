# A backup that was being pruned was called damaged

**Found by** an independent test of backups.

**What happened.** A `--verify` or a second prune beside a prune failed, and named missing files.

**Cause.** Neither looked again at which backups there were.

**Fix.** Damage counts only if the backup's manifest is still there afterwards. A prune deletes that first.

**Tests.** `backups/pruned_backup_is_called_damaged`.

**Cost.** One more request for each damaged backup.
