# A failed overlapped step kept its locks

**Showed as** `loops/failed_save_keeps_locks`: other writers waited for as long as the next step's closure ran.

**Cause.** A chain locks a step's arrays after a refused commit, and let go only if the step was then saved.

**Fix.** `Chain::save` and `Chain::abandon` let go however the step ends, unless it is a lone loop about to run again.

**Test.** The case. **Cost.** None.
