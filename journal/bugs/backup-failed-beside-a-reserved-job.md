# No backup ended beside a reserved job

**Found by** an independent test of backups.

**What happened.** All 20 passes lost an array that the job kept replacing.

**Cause.** A pass rested even while it held the removal back.

**Fix.** Such a pass doesn't rest. An array that can't be saved at full speed within its life and 3 s can still fail a backup.

**Tests.** `backups/backup_fails_beside_a_reserved_job`.

**Cost.** From its third pass a backup competes with reserved jobs.
