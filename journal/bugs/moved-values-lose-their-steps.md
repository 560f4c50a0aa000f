# Values lose their named steps in NumPy, in files and in assignments (open)

- **Found by** independent tests of named steps.
- **Shows:** a job's array is rebuilt from its own values, and the resumed job totals 4 for 2.
- **Cause:** receipts follow only copies, imports and saves whose lineage is known.
- **No fix is possible for plain NumPy.** After `old[...].tolist()` the numbers are Python's own. A program that saves them, and one that has only printed them and saves equal numbers as a fresh start, make the same calls with the same bytes. The first must be refused its steps, and the second must run them. The same holds for values that are loaded from an export, since `copy(data=...)` keeps all the attributes.
- **Tried, for assignments:** a whole array that was assigned another's values took its receipts. That mended the case's assignment. But a receipt outlasts the values, so after `new[...] = old; new[...] = 0` a job was refused on those zeros, where it runs today. Nothing can take a receipt back, as a partial or a C++ write may or may not have replaced the values. Appends were not tried, and have the same trouble.
- **Test:** `steps/moved_values_take_steps_twice`.
- **Since fixed** by [a ledger for each job](../ledger.md), which no longer follows values or guesses from a restore.
