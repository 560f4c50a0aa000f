# One removal in an outage stopped listings

**Showed** as `recovery/removal_in_an_outage_stops_listings`. No release has the bug.

**Found by** an independent test of [the fix](removed-array-took-writes.md) that caused it.

**Cause.** A listing waits for the removals that it would show, and one can't end while any group lacks a majority.

**Fix.** The catalog logs a removal or a replacement only once every group has answered.

**Tests.** That case.

**Cost.** One more round to every group for each removal, with no sync.

**What stays.** If a group loses its majority between that round and the drop, the listings still wait for it. The catalog can't tell it from a group
that is only cut off, and still takes writes to the array.
