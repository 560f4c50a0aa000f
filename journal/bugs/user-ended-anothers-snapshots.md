# A user could end another's snapshots

- **Found by:** reading, while listing every request by role.
- **Showed:** Bob read the number of Ann's client in a node's status, and sent an empty `Renew` under it. Her snapshot's old versions were collected.
- **Cause:** leases went by that number alone, as if it were secret.
- **Fix:** a node refuses a renewal from any other user than the one that it knows for that number.
- **Test:** `Rights.AUserCantEndAnothersSnapshot`.
- **Cost:** none.
