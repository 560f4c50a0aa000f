# One shared array made all of a serial loop's locks brief

**Showed** as a serial loop that failed after 5 s beside another writer of the user's own array, with a message about arrays that the
user may only read. It had one of those open, and never used it.

**Cause.** If the store refused a lasting lock on any array, all were locked briefly.

**Fix.** After a refusal the caller tries each array's gate, and locks briefly only those that refuse. It does so first, as a brief lock
ends by itself and so can't be part of a lasting deadlock.

**Test.** `operate/serial_loop_beside_a_shared_array`.
