# Readers held a writer up for far longer than 5 s

**Showed** as a writer that waited 49 s behind ten readers' loops, and 13 s behind one when a node failed. **Found by** the review of 0.2.0.

**Cause.** Each brief lock had its own 5 s, and waiters went oldest first. A new leader started the time again.

**Fix.** A request that a brief lock has stopped is owed its turn: no other brief lock is granted on its arrays until it has had its answer. Followers count a
brief lock's age, and a new leader that inherits one grants no other for a second. The time ends at the tenth tick, and not the eleventh.

**Tests.** `store.QueuedReaders`.

**Cost.** A brief lock lasts 4.5 to 5 s, where it was 5 to 5.5 s.

**Tried.** These were reasoned about. Putting every writer first would let two ceaseless writers starve the readers. Only waking writers first is not enough, as
a write may have to load its block before it is proposed.

A step that locks several arrays was [a bug of its own](readers-held-each-array-in-turn.md).
