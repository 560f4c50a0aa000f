# One removal in an outage stopped listings

**Showed** as `recovery/removal_in_an_outage_stops_listings`. No release has the bug.

**Found by** an independent test of [the fix](removed-array-took-writes.md) that caused it.

**Cause.** A listing waits for the removals that it would show, and one can't end while any group lacks a majority.

**Fix.** The catalog logs a removal or a replacement only once every group has answered.

**Tests.** That case.

**Cost.** One more round to every group for each removal, with no sync.

**What stays.** If a group loses its majority between that round and the drop, the listings still wait for it. The catalog can't tell it from a group
that is only cut off, and still takes writes to the array.
`store.Membership.AListingOutlastsAGroupThatStopsInMidRemoval` shows that, and is expected to fail.

These ways round it were reasoned about, and none was built.

| way | why not |
|---|---|
| list the name until the drop has ended | A handle may already have been told that the array is gone, and the catalog no longer has its description |
| wait only for the groups that have the array's blocks | The catalog no longer has its layout, and a large array has blocks in all |
| have every group log a hold on the array before the catalog logs the removal | It would work. But it is a second commit protocol, with holds to be lifted after a failure, and a sync more for each removal |
