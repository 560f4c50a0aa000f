# `select` swallowed an earlier step's conflict

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** a `step_async` conflicted, the next call was a selection, a sort, a long scan or a loop that copies its input, and the program ended with code 0 and a step short.
- **Cause:** those calls were built from `tarn::step`, with retries of their own. That step begins by waiting for earlier saves, so the `Conflict` that they caught could be another step's.
- **Fix:** the retries are gone. Such a loop's parts run in one rerunnable step of `in_step`, which waits for earlier saves before its first try. See [loops of parts](../loops-of-parts.md).
- **Tests:** `loops/select_swallows_an_earlier_steps_conflict`.
- **Cost:** none measured.
