# Readers held up a step for 5 s for each array that it locked

**Showed** as an exclusive step on six arrays, and the increments behind it, that waited far over 5 s beside another user's loops.
**Found by** a tester (model) of the fix for readers' brief locks.

**Cause.** A step passes its arrays' gates one by one, and was owed its turn only at the gate where it waited. The later gates went on granting brief locks.

**Fix.** A new request, `ExpectWriter`, makes a gate grant no brief lock on an array for a second. A writer that has waited 0.1 s asks its present gate whether a
brief lock stops it. If so it sends that request to its later gates, and repeats this every 0.4 s. The leader keeps it in memory only.

**Tests.** `store.ReadersOfSeveralArrays`, `operate/readers_hold_each_array_in_turn`.

**Cost.** One new request. A reader's brief lock may come up to 1.5 s later than it needs to.

**Tried.** The first version also stopped a reader of two arrays that held the first, so it and the writer waited until its lock lapsed. A tester (model) of the fix found
that. The readers that hold any of the writer's gates are now let through: `store.Rights.AReaderOfTwoArrays…`.

The step's lock could also overtake an increment that had waited for a reader and was loading its block, which then waited 7.3 s in all. A lock now waits for such a write.

An increment could still wait 7.5 s, twice in full test runs. By reasoning, it waited 3.6 s behind the step's lock, while the step waited for a later array's reader,
and then 3.9 s for its own array's reader, which was first in the queue. Only a write that a brief lock had stopped was owed its turn. Now a write that any lock
has stopped is, and a lock that came after the reader waits for those writes too, so that the reader keeps its turn: `store.Rights.AWriteThatWaitedForAWritersLockGoesBeforeAReader`.

These were reasoned about. Locking all gates at once could deadlock two writers. Keeping readers away whenever a writer waits would stop them for hours
behind another writer's long step.
