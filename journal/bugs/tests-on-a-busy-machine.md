# Two tests failed now and then on a busy machine

**Found by** the review of 0.2.0, and by CI.

## `Faults.ThatRepeatEveryRequest…`

**Cause.** Its minute had to hold 80 s of processor time, a fifth of it the test's own rereading of the record. Workers run at a lower priority than their node. The rig
started nodes in the test runner's session, within which Linux applies that against every other test too. `tarn up` gives each node a session.

**Fix.** So does the rig. The test rests between readings, and tells the runner that it needs four cores. Its limit, work and faults are unchanged.

**Shown** on three cores beside nine busy processes, once each: it missed its 60 s before, and took 31 s after.

## `DenseRows.AreUsedForAPlainBody`

**Cause.** It counts the elements that the dense version wrote. A worker that waits for a core has its iterations lent to others, as it should, and those run in the general version.
Beside ten busy processes on three cores, the dense share fell from 98% to as little as 64% in 150 runs, in step with the loans. The bound is 50%.

**Fix.** It and its neighbour are now `DenseVersions`, and [excuse the iterations that were lent](weakened-tests.md). Their bodies and bounds are unchanged.
