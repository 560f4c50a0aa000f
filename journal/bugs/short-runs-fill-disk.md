# Short runs filled the embedded cluster's disk

Case: `manual/short_runs_fill_disk`.

**Cause.** Old versions were collected 3 s after a start at the soonest, and abandoned uploads after 15 s. The nodes stopped before then, and counted afresh.

**Fix.** In the last second before an unused node stops, it collects with one tick's grace, lets silent calls lapse, and makes its deletions durable.
Staying up until nothing is left lost, since it would keep nodes running for up to 20 s after each program.

**Test.** `store.BadDisks.ANodeThatIsAboutToStop...`, in place of the case, which takes minutes. **Cost.** None.
