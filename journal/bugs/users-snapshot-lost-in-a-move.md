# A user's suspended step lost its snapshot when its groups moved

- **Found by:** an independent test of the fixes of recovery.
- **Showed:** a step that was paused while nodes were added failed when it resumed, unless it was the operator's.
- **Cause:** two fixes met. A new replica copied its peers' leases into a holder with no user, and the check that keeps users off each other's snapshots then refused them.
- **Fix:** one function makes every holder, with its user.
- **Tests:** `recovery/users_snapshot_is_lost_in_a_move`.
- **Cost:** none.
