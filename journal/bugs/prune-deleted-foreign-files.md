# A prune deleted other people's files

**Found by** an independent test of backups.

**What happened.** In an archive with `data/202401/`, a prune deleted every file and succeeded.

**Cause.** Any six digits passed for a backup's number.

**Fix.** A folder with nothing of Tarn's is refused. A file goes only if its name is Tarn's, and it has the heading or is empty.

**Tests.** `backups/prune_deletes_foreign_files`.

**Cost.** A file whose heading is damaged is never deleted.
