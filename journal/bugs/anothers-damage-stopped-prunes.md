# Another cluster's damaged backup stopped every prune

**Found by** an independent test of the fixes to backups.

**What happened.** One index of a lost cluster's backup was damaged. Every prune of its successor then failed, with advice that could not be followed.

**Cause.** A prune refuses if it can't tell which files a kept backup needs, and it now keeps other clusters' backups for good.

**Fix.** A backup needs no file of a later one. So the prune spares all files up to that number, and goes on. A prune that removes a backup with a damaged manifest now also ends any
running backup, which may have borrowed from it. That was found by reading, and has no test.

**Tests.** `backups/anothers_damaged_backup_stops_every_prune`, which also mends the index afterwards and restores from it.

**Cost.** Those older files stay until `--all-clusters` removes the damaged backup.
