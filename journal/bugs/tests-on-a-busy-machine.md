# Tests failed now and then on a busy machine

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

## Tests that took it that no node ever seems silent

**Found by** stopping a random process of each test for 0.2 to 2 s, about once a second. Load alone had shown none in 2,000 runs.

**Cause.** A node may be given up after 150 ms of silence. Its loop then runs again, or without it. No answer changed, but these tests saw it.

| test | what it saw | it now |
|---|---|---|
| `Shortcuts`, and so `DenseRows.SkipNoDestructor` could | destructors that a given-up try had not run | counts them [in a step](tests-switched-off-detection.md) that starts from zero after a setback |
| `StandIns` | a whole replay, as two nodes were silent | gives the step [enough work to wait for](tests-switched-off-detection.md) a late node |
| `Callers.ThatEnd…`, and so `Faults.LeaveNoBody…` could | a node with no worker | runs loops until each has one |
| `DenseVersions…ThatWrap` | a replay that made enough launches for a plan | changes a global before each launch |
| `EarlyUploads.AreNotMade…` | 61 more blobs, probably of a save that was tried twice | waits for those to go |
| `EarlyUploads.ThatOthersHaveReplaced…` | the second version whole, and then a conflict | allows that, and goes on until a step sees the third |
