# A save of many small blocks never ended

**Showed as** `stress/many_small_blocks`: nodes took three times their memory, and looked dead.

**Cause.** Both windows on uploads counted only encoded bytes, so 87,000 tiny ones started at once, timed out, and were sent again.

**Fix.** Each upload counts 8 KiB more, in the worker's save and in the store's client.

**Test.** `store.LargeRequests.TinyUploadsWaitTheirTurn` stands for the case, which took 34 s on a busy machine, and 23 s as a `put`.

**Cost.** At most a few thousand uploads are in flight from one worker.
