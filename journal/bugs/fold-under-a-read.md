# A fold made a replica say that a snapshot was lost

**Showed** at seed 5336 of 54b9484, with no fault left. A reader goes on to another replica, so a step was at risk only if that happened on all three.

**Found by** the simulator's sweep.

**Cause.** A fold moves a version into a new blob, and the old one is deleted at the next tick. A read that was still waiting for the disk took that for the version's end.

**Fix.** The read starts again if its version is now in another blob.

**Tests.** `blocks.Serving.QueuedReadsOutlastAFoldThatDeletesTheirBlob`, in which 922 of 1,000 reads failed.

**Cost.** None. **Tried.** A test with one slow read passed without the fix, as a read that has begun keeps its bytes unless their space is reused.
