# The newest backup counted as an old one

**Found by** an independent test of backups.

**What happened.** A suspended backup took a pruned number. A restore then gave older values, and a prune deleted it.

**Cause.** A number was free whenever its folder was.

**Fix.** A backup checks that its number is the highest, before and after it claims it.

**Tests.** `backups/newest_backup_takes_a_pruned_number`.

**Cost.** The overtaken backup fails.
