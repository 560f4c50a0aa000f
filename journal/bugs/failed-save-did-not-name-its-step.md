# An overlapped step's failure didn't say which step it was

- **Found by** reading.
- **Showed:** `Saving::wait` throws the first failure among the earlier steps, and its message said only "a step".
- **Cause:** the status carried nothing of the step.
- **Fix:** it gives the name, or the number among the thread's calls of `step_async`. An `OutcomeUnknown` was [already](settle-answered-for-another-call.md) only ever that of the step whose `wait()` threw it.
- **Test:** `OverlappedSteps.ThatFailAreNamedInTheError`.
- **Cost:** none.
