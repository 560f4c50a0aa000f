# A node that died just after a write doesn't prove a rollback

**Open.**

- **Found by:** an independent test of the fixes of recovery.
- **Showed:** `recovery/rollback_unseen_after_a_quick_crash`. Two nodes were rolled back and vouched for. The third returned with a saved write, which vanished with no array in doubt.
- **Cause:** by reading, a replica logs its commit index only once that has stood still for a tick. The entry looked uncommitted, so the new leader cut it off.
- **Tried:** nothing yet. A follower may never learn of a commit, so the fix would have to doubt any entry that is cut off after the operator has vouched for a group.
