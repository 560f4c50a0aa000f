# A named step that a rival had saved could throw `Conflict`

- **Showed:** as `Conflict`, where the manual says that the step returns false: in a `step_async` on top of one that the rival had also saved, and in a closure that took a new snapshot.
- **Found by:** reading.
- **Cause:** only the commit looked at the name again, and such steps never came to it.
- **Fix:** a named step that conflicts asks for its name once more. It doesn't if the `Conflict` was an earlier step's, thrown within its closure, as that loss must still be told.
- **Test:** `loops/rivals_step_is_not_skipped`.
- **Cost:** one more request for each named step that conflicts.
