# A replayed serial loop killed its workers

- **Found by:** an independent test of [the move to a worker](../serial-loops-on-a-worker.md), before any release had it.
- **Showed:** a step whose serial loop appended to a global vector failed with "its workers keep ending" once it was replayed.
- **Cause:** a replay skipped the collection of its statics, which is also what lets the next launch free their blocks.
- **Fix:** a replay collects them too.
- **Test:** `engine/step_with_a_growing_list_kills_its_workers`.
- **Cost:** none.
