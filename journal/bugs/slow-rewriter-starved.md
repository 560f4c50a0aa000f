# A rewrite of coordinates that took over 3 s kept losing

- **Showed:** beside a ceaseless editor, a slow extension threw `Conflict` after eight tries. A slow edit beside a ceaseless appender never ended.
- **Found by:** reading the fix for [starvation](coordinates-starve.md).
- **Cause:** a pause lasts 3 s.
- **Fix:** the owner's or operator's pause is kept for as long as it is sent again. Extensions and editors ask whether there is one, and queue behind it before they send their change.
- **Tests:** `files/slow_rewriter_gets_its_turn`, and `store.Extensions.OnlyAnOwnersPauseIsKeptAndOnlyWhileItIsSentAgain`.
- **Cost:** one more round trip for each extension and edit, and a field in the request `Pause`. They wait for another's rewrite, and 3 s for a dead program's.
- **Tried:** to hold the change itself in the catalog for longer would run into its deadline, and end in `OutcomeUnknown`.
