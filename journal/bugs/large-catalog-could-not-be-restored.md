# A large catalog could not be restored

**Found by** an independent test of backups.

**What happened.** With 31,000 long names, a restore loaded everything and then failed.

**Cause.** All names went in one entry of the log.

**Fix.** Earlier edits note the names in parts, and one small edit applies them. The backup's catalog is stored in parts too, and pending
arrays may pass the catalog's limit by a quarter.

**Tests.** `backups/whole_backup_is_too_large_to_restore`.

**Cost.** Fields in the catalog's format 6.
