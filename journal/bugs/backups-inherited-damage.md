# New backups inherited damage

**Found by** an independent test of backups.

**What happened.** After one byte changed, every later backup succeeded but could not be restored, and a prune deleted the last whole one.

**Cause.** Only the sizes of reused files were checked.

**Fix.** A backup reads the last one before it takes its snapshot. A prune reads kept backups until one is whole. A restore reads only the
blobs and indices that it needs.

**Tests.** `backups/nightly_backups_inherit_damage`, `new_backup_reuses_a_damaged_file`.

**Cost.** A backup, and a prune that removes one, each read a whole backup, as `--verify` does. On three nodes that shared three cores of a busy machine, a backup of 500 MiB
that had not changed took 0.34 s (0.31 to 0.35, five runs), against 0.04 s (0.03 to 0.05) without the reading. `--sizes-only` skips it.
