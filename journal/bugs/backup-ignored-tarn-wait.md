# A backup did not wait out an outage

**Found by** an independent test of backups.

**What happened.** It failed at once when the nodes were down for 2 s.

**Cause.** Only programs read `TARN_WAIT`.

**Fix.** Backups and restores read it too.

**Tests.** `backups/backup_ignores_tarn_wait`.

**Cost.** With the cluster down, they fail only after 30 s.
