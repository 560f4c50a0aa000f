# An array that was removed under fast clocks was kept until their date

- **Found by:** a review.
- **Showed:** with clocks a year ahead at the removal, it was kept for a year.
- **Cause:** the catalog's clock and the wall clock both had to say that its time was up.
- **Fix:** if its date of removal is still to come, the catalog's clock decides. So it is kept for twice its time at most. The timers that move that clock could also multiply, and now only the last counts.
- **Test:** `store.Days/Keeping.EndsInTimeThoughClocksWereFastAtTheRemoval`. The timers have none.
- **Cost:** none.
