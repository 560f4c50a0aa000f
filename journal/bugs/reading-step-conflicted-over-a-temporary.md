# A reading step conflicted because it wrote a temporary

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** a step that sorted a temporary for a median threw `Conflict` beside a writer.
- **Cause:** whether a step had anything to save was judged by its log, which also has writes to temporaries.
- **Fix:** `StepLog::has_writes_to_save` decides it, in all three places.
- **Tests:** `loops/reading_step_conflicts_over_a_temporary`.
- **Cost:** none.
