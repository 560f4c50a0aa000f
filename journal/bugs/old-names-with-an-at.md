# Old names with an @ lacked the newer commands

**Found by** an independent test of upgrades.

**What happened.** They could not be replaced, copied with their prefix, undeleted or restored by name.

**Cause.** Every @ was taken for a tag's.

**Fix.** An array that is no tag goes before the reading as a prefix, and an @ that an array has already is allowed. Older entries of the
log keep their outcomes.

**Tests.** `backups/old_names_with_at_lack_new_features`. It needed the programs of 0.3.0, and now makes the names through the store's
client, for a user.

**Cost.** A field in the catalog's format 6.
