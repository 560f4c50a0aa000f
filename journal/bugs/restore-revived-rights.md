# A restore gave back rights that had been taken away

**Found by** an independent test of backups.

**What happened.** Stopped shares, and old quotas and classes, came back. A key that was issued during a restore was revoked.

**Cause.** The command guessed whether the cluster was new, and changed users by a map that it had read at its start.

**Fix.** Shares need `--with-shares`, and no user may then have a key. The edit that names the arrays adds the missing users, and changes no
other.

**Tests.** `users/restore_revives_a_stopped_share`, `new_cluster_revives_a_stopped_share`, `backups/restore_revokes_a_key_issued_meanwhile`.
`backup.AmidFaults` and `test_everything_comes_back_in_clusters_of_other_sizes` expected shares by default, and now ask for them.

**Cost.** A field in the catalog's format 6.
