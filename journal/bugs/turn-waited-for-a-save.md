# A loop that initialised a static could deadlock with an exclusive step

It came in with the turns that loops take to change statics, and was found before a release.

**Showed:** `loops/initialiser_deadlocks_with_exclusive`.

**Cause:** a loop took the turn, and then waited for its thread's overlapped save. That waited for another thread's locks, and
that thread for the turn.

**Fix:** a loop waits for its thread's saves before it takes the turn. **Test:** the case.

**Cost:** a step whose loop changes statics no longer overlaps the save before it.
