# A reduction with a user's operator held all its values at once

**Showed** as `stress/ordered_reduce_open_chunks`: 40 million values of 128 bytes, from scattered reads, had workers killed.

**Cause.** Shipped iterations end in the order of the blocks that they read, and each chunk stays open, outside the pager, until its last.

**Fix.** Such a loop ships iterations only if all of a worker's values fit a quarter of its share, or the array is on disk, where values
wait in queues that can be spilled. Otherwise it fetches. Making the chunks pages lost: each few values would read and write one.

**Test.** The case. **Cost.** Large reductions of this kind are slower.
