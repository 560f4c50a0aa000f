# A Python step ran again from C++

**Found by** an independent model tester.

**Showed:** one name added to one array twice.

**Cause:** each language has its own names, so that unrelated steps don't skip each other.

**Fix:** a step throws if the other language's step of that name may have written the same array. See [the rules](../five-rules-for-jobs.md).

**Test:** `catalog.JobLedgers.AStepIsNotSavedInOneArrayByBothLanguages`.

**Cost:** two such steps need different names.
