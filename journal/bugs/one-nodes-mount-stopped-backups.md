# One node's mount stopped every backup

**Found by** an independent test of backups.

**What happened.** A hung mount held up backups and restores for good. A stale one failed them, and made `--verify` condemn a whole backup.

**Cause.** Only a silent node's orders went to another.

**Fix.** So do those that meet an I/O error, or make no progress for 15 s, up to three nodes.

**Tests.** `backups/hung_mount_on_one_node_hangs_backups`, `one_nodes_read_error_condemns_a_backup`.

**Cost.** A very slow order may be done up to three times.
