# An empty disk let a group resume on one that was rolled back

**Showed** as `recovery/one_rollback_beside_a_new_disk_loses_writes`. A saved write was lost with no word from the operator.

**Found by** an independent review of the proof of recovery.

**Cause.** A group resumed once all voters had reported and most were intact. But the two that saved a write may be the empty one and one that was
rolled back.

**Fix.** A group resumes unasked only if all voters are intact, or most never stopped. Otherwise it waits for `tarn recover`, and `tarn status` and
`tarn up` say so.

**Tests.** That case. Tests that emptied, damaged or copied one store while others were stopped now give the operator's word. In the simulator no
operator comes unless a disk has lost data.

**Cost.** Availability. An operator is now needed if one node of a group restarts before another, whose folder was empty, damaged or copied, has
caught up. [Seals](../seals.md) spare a cluster that was stopped in order.

**Options that lost.** Trusting a third voter that never stopped is not enough, as it may have been cut off while the other two saved the write.
