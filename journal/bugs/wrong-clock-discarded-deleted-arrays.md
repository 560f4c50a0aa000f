# A wrong clock discarded deleted arrays

- **Showed:** `store/clock_jump_discards_deleted_arrays`. Clocks that were 8 days fast for 12 s had every deleted array discarded, and no log said so.
- **Cause:** the purge compared the median of the nodes' wall clocks with the time of the removal. One time server sets them all. Clocks that were slow at the removal did the same.
- **Fix:** the catalog's ticks must agree. Each heir already had the tick at which it was named, so the arrays that 0.5.0 deleted need no migration. The median went.
- **Cost:** a stopped cluster's time doesn't count, and the catalog logs an entry every 30 s while it keeps any deleted array.
- **Tests:** that case, `store.Days/Keeping`, and the simulator, which now sets all nodes' clocks wrong together.

| option that lost | why |
|---|---|
| purging once the wall clock has held for some hours | A clock can be wrong for longer, and then still takes days off |
| counting the time for which the cluster was stopped | Only the wall clock knows it |
| ticks alone | The simulator's steady clocks leap too, and each leap brings one tick forward |
| ticks from the rounds of probes, as before | By the code, each came a round late, which makes seven days over eight. Each tick now times the next |

Every other use of the wall clock was read. Sessions need counted hours as well, names and leases only counted ticks, and unfinished arrays only the catalog's ticks.
Backups, cancelled programs and precompiled headers are kept by number.
