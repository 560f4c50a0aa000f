# What a loop read only in a replay could not conflict

**Showed** as two steps that swapped two elements, which no serial order does (`loops/replay_reads_another_block`).

**Found by** reading `Chain::rebuild`.

**Cause.** A replay added only the groups that it wrote to its step's effects. A body that goes by a clock may read other blocks the second time.

**Fix.** A replay is recorded as a first run is.

**Tests.** The case.

**Cost.** None.
