# A waiting write took effect after its right had ended

- **Found by:** an independent check of a record of requests.
- **Showed:** a `fetch_add` that waited behind an exclusive step was applied long after its share was stopped or its key revoked, and gave the owner's newer value.
- **Cause:** rights were checked only when a request arrived.
- **Fix:** on a cluster with users, each change of the map turns every waiting request back to the node's gate, which checks it again.
- **Tests:** `users/waiting_write_outlives_its_right` and `Rights.OfAWaitingRequestAreCheckedAtEachChange`.
- **Cost:** one more check for each waiting request at each change of the map.
- **Tried:** on paper, sending such requests back to their clients. Each retry counts toward a client's deadline, so many changes would fail a request that may wait.
