# An export of a prefix was of no instant

- **Found by:** an independent test of the clients.
- **Showed:** `python/export_of_a_prefix_is_of_no_instant`.
- **Cause:** the prefix was listed once, before the snapshot.
- **Fix:** it is listed before and after each try at a snapshot.
- **Tests:** the case.
- **Cost:** two listings for each try. If the names keep changing, the export fails with `Conflict`, as a tag does.
- **Tried:** to go on trying. Beside a job that adds an array every 30 ms, the export never ended.
