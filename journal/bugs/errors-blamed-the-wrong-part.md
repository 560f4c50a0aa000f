# Two errors blamed a part that was well

**Showed.** While the catalog had no majority, a node's first read of an array could fail with "group 6 has no leader". After a restore, a key that was issued later was told
only that the cluster was down, and the manual did not say that its revoked predecessor works again.

**Found by** reading, and by a tester (model) of the operator's commands.

**Cause.** The router reported its last answer, which was a follower's "not the leader". Keys are the catalog's state, and go back with it.

**Fix.** The router keeps the leader's own reason. The refusal of a key names the restore and the cure. The manual says what goes back, and that a first read needs the catalog
just as a first write does: only the catalog can tell that a handle's length [was not lost](handles-of-a-lost-history.md).

**Test.** `store.Founding.AReadThatNeedsTheCatalog...`.

**Cost.** None.
