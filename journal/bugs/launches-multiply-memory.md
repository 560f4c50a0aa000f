# Loops from many threads each took a whole worker's memory

**Showed** as `stress/threads_multiply_memory`: 96 threads that each summed scattered reads had their workers killed.

**Cause.** Every budget was a part of the whole allowance, and each launch kept at least four blocks for each thread.

**Fix.** Budgets are parts of an equal share. A worker starts iterations only for as many loops as its memory affords, oldest first, and
those that wait or have ended let go of their blocks. Every worker has the same order, so the oldest loop always gets on. Shares alone
were tried: nothing was killed, but the loops evicted each other's blocks and had not ended after 70 s. Making further loops wait in the
caller lost, as during an outage each would have failed only after those before it.

**Test.** The case. **Cost.** Loops that run side by side have smaller batches. A short loop can wait behind four or more long ones.
