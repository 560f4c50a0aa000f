# An OpenMP team overtook its thread's saves

- **Found by:** reading.
- **Showed:** after a `step_async`, all threads of a team but the first read the values from before that step.
- **Cause:** saves belong to a thread, and a team outside a step did not learn of them.
- **Fix:** a team's threads wait for their first thread's saves before they use an array.
- **Test:** `engine/team_awaits_overlapped_saves`.
- **Cost:** none.
