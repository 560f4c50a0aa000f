# ThreadSanitizer's own reading of files was taken for a body's

**Showed.** In one run of the tests under ThreadSanitizer, a worker died in the sanitizer's `free`, and the report failed the run.

**Found by** that run.

**Cause.** To see whether a race is suppressed, the sanitizer reads symbols from files, on the racing body's thread. Tarn noted or refused those
calls as the body's. The strings that it made for that came from the sanitizer's internal heap, and were later freed to the ordinary one.
Only Tarn's own build with that sanitizer has this.

**Fix.** In that build, a call is not a body's while allocations go to the internal heap.

**Tests.** `Ambient.TheSanitizerMayLookUpANameInABody`. The same body in a program of its own killed every worker before the fix.

**Cost.** None in other builds.
