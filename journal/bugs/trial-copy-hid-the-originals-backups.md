# A trial copy's backup hid the original's

**Found by** an independent test of backups.

**What happened.** An upgrade was rehearsed on an adopted copy, which backed up to the same folder. The real cluster was then upgraded, and a restore gave it the copy's values.

**Cause.** Backups of format 1 name no founding, and went with the first cluster that had since used the same cluster file.

**Fix.** A manifest says whether its cluster was adopted, and those backups never go with such a cluster. Never guessing was passed over, as a plain restore would then ask
for `--backup` after every upgrade.

**Tests.** `backups/upgraded_cluster_restores_its_trial_copys_backup`. The stored release can't be started without an adoption, so it restores into a third cluster.

**Cost.** If a cluster has ever been adopted, its first backup after the upgrade writes every block. A new cluster is then asked for `--backup` until the old backups are pruned.
