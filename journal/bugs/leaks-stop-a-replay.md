# A step whose serial loops leaked much could not be replayed

**Showed** as "its workers keep ending" (`loops/leaky_loops_are_replayed`). **Found by** a trial (model) of the fix for abandoned blocks.

**Cause.** A replay allocates at other addresses than the first run did. Its leaks lay where the next launch had the caller's blocks, so the worker
made way for a new one, which did the same.

**Fix.** A worker forgets the leaks of a loop that has changed statics when it starts its next launch.

**Tests.** The case. **Cost.** None.
