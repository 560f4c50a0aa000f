# Backups and long listings mixed moments

**Found by** an independent test of backups.

**What happened.** A backup had a half-written array without its safety copy. A listing showed a later attribute without an earlier one.

**Cause.** Edits that cancelled out passed for no change. A listing's parts were matched by name alone.

**Fix.** The catalog's leader counts changes, and a backup compares the counts. A listing matches whole descriptions.

**Tests.** `backups/backup_is_of_no_instant`, `long_listing_mixes_moments`.

**Cost.** Each later part of a listing hashes the descriptions.
