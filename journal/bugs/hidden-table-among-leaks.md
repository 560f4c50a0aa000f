# A disguised pointer dangled if the body also leaked much

**Showed** in `bodies/hidden_table_among_leaks`.

**Found by** a tester (model) of the fix for disguised pointers.

**Cause.** Beyond the limits, all blocks to which no word plainly points were left in the worker.

**Fix.** They come back by size, the rarest first, so a leak no longer takes a table with it.

**Tests.** The case.

**Cost.** None.

**Tried.** Very many disguised blocks of one size can't be told from a leak (`bodies/many_hidden_blocks`). To refuse both would fail
`library.DisguisedPointers.AreNotSuspectedOfABodyThatLeaksMuch`, and to bring all back would send a leak with every later launch.
