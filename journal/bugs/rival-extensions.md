# Rival extensions overwrote or starved each other

**Showed as** `owner_and_operator_extend`, `rival_extensions_never_end`, `overtaken_append_is_no_conflict`,
`append_misses_conflict`, `unfinished_extension_leaks` and `open_breaks_other_threads_append`.

**Cause.** A rival ruled out the other's step by its name, which is private to each user, and did so as soon as it began. The longer
handle replaced the array for all threads. Python checked its handle, and then extended whatever a second look-up found.

**Fix.** A step may commit only under [a claim](../extensions.md) on the ID and length that it started from, and the catalog aborts a
claim's transaction before it lets another in. The longer handle belongs to one thread. A look-up that is older than a length the program
knows is made again. `append_files` passes `Conflict` on, also when a rival makes the array first.

**Tests.** The cases, `store.Extensions` and `Growing.*`. `faults.Growing` and `test_one_look_up.py` replace `append_misses_conflict`, which took 75 s.

**Cost.** Every rival runs its function, and all but one do so in vain.
