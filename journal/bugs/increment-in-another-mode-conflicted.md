# An increment conflicted if its thread flushed to zero

- **Found by:** reading, and then an independent test of the loop engine.
- **Showed:** a step that only did `total(0) += 1.0F` threw `Conflict` beside another incrementer.
- **Cause:** in any floating-point mode but the default, the step read the element and assigned the sum.
- **Fix:** the term is put off with its modes, as repeated increments were already, and is saved as a difference.
- **What stays:** an exact sum of differences never gives -0, so that result still counts as a read. So does a `long double` increment that the element can't hold.
- **Test:** `engine/increment_conflicts_with_flush_to_zero`.
- **Cost:** such a term takes 16 bytes for 8.
