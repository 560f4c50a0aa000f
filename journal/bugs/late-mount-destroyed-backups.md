# A disk that was mounted late lost its backups

**Found by** an independent test of backups.

**What happened.** A backup or a prune began in the bare mount point, and then deleted files that the disk's kept backups needed. So did a
command that woke after its backup had been pruned.

**Cause.** Orders named the folder only by its path, and a missing manifest was taken to mean an unfinished backup.

**Fix.** Each order holds the folder open and checks its identity. Giving up needs the attempt's own claim. An identity alone would not do,
as copies share it, so a prune also names every manifest's checksum.

**Tests.** `backups/failed_backup_deletes_the_kept_ones`, `prune_begun_before_the_mount_destroys_every_backup`,
`resumed_backup_destroys_its_successor`, and `backup.BackupFolder`.

**Cost.** Backups have format 2.
