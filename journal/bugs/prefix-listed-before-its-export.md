# An export of a prefix was of no instant

- **Found by:** an independent test of the clients.
- **Showed:** `python/export_of_a_prefix_is_of_no_instant`.
- **Cause:** the prefix was listed once, before the snapshot.
- **Fix:** it is listed before and after each try at a snapshot.
- **Tests:** the case.
- **Test changed:** its writer stopped after 100 arrays, so few exports met it, and any failure passed for a refusal. Now each of 20 exports has a writer to its end, every earlier array must be there, and only a conflict is a refusal.
- **Cost:** two listings for each try. If the names keep changing, the export fails with `Conflict`, as a tag does.
- **Tried:** to go on trying. Beside a job that adds an array every 30 ms, the export never ended.
