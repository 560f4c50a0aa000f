# An exclusive step gave up its locks because of faults

- **Showed:** in `faults.Faults.OfEveryKindBreakNoPromise` on a very busy machine, a step that had lasted through two outages failed, and blamed an
  array that it only wrote.
- **Found by:** that test, once its checker no longer excused every error beside an outage.
- **Cause:** a step that others keep from writing lets go of its locks after 30 s, to break a deadlock. Time that went on faults counted too.
- **Fix:** each fault starts the 30 s again.
- **Tests:** `loops/outage_counts_as_a_deadlock`. Without the fix it fails only when the other writer wins the race for the locks, in one run of two.
- **Cost:** a real deadlock lasts until 30 s pass with no fault.
- **Tried:** nothing else.
