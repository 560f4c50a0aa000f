# A worker read another cluster's backup

- **Found by:** a review of the manual's caveats.
- **Showed:** on a new one-user cluster, a loop's body opened every file of an earlier cluster's backup.
- **Cause:** a node began to open files for the operator's workers only at its own cluster's first backup or restore.
- **Fix:** it always does. The request and the mark that turned this on are gone. A node that is out of descriptors makes the worker wait, and ends it after 2 s, so that no body takes that for a refusal.
- **Test:** `users/worker_reads_a_backup` and `users/node_out_of_descriptors_refuses_a_file`.
- **Regression:** an independent test found that a task could then not open its file as `/dev/fd/N`, or with `O_CREAT`. The node now lends those too (`users/worker_cannot_reopen_its_file`).
- **Cost:** each open in such a worker [takes about 50 µs longer](../backups.md#hiding-a-backup-from-the-one-users-workers), and it can't open a named pipe. The first backup no longer restarts workers.
- **Left:** where the system doesn't let the node open files, the operator's own workers still read what the account can. Landlock can't tell a file by its contents, and closing all
  files would stop programs that are right today. No other user's worker reads a backup there.
