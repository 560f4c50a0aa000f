# A disguised pointer dangled if the body also leaked much

**Showed** in `bodies/hidden_table_among_leaks`.

**Found by** a tester (model) of the fix for disguised pointers.

**Cause.** Beyond the limits, all blocks to which no word plainly points were left in the worker.

**Fix.** They come back by size, the rarest first, so a leak no longer takes a table with it. A table of over 16,384 disguised
pointers was still lost (`bodies/many_hidden_blocks`). Those must be stored somewhere, so the limit now grows with the words that come back.

**Tests.** The cases.

**Cost.** A body that fills a large table and also leaks has more of its leak sent with later launches.

What exceeds the limits is [abandoned](abandoned-blocks-dangle.md).
