# A repeated loop saved rubbish over elements that it never wrote

- **Found by:** independent tests of the loop engine.
- **Showed:** a loop that assigned half of each block was repeated in steps. After a node was killed, or with no fault once a large array had been created, the other half held
  other values. They were saved, and there was no error. It took nodes of two threads or more.
- **Cause:** a stream left out the marks of written elements if the plan's pieces added up to a whole block. The size of a piece follows the worker's share and its threads, and a plan
  keeps its old pieces beside the new. So two halves counted as the whole, and the block began as uninitialised memory. It was also excused from the check for conflicts.
- **Fix:** the prediction is deleted, and a planned piece always marks what it has written. Stencils still write without marks, but their blocks no longer count as whole from the start:
  each finished tile notes its box. Checks that stay on in releases stop a worker if two boxes overlap, if a block is used before they cover it, or if a piece's plan doesn't have each
  iteration once.
- **Not done:** a plan still keeps pieces of an earlier size. Each is true by itself, and nothing adds them up any more.
- **Tests:** `engine/opening_a_large_array_spoils_a_small_one`, which needs no fault, `engine/stream_destroys_unwritten_half` and `engine/streamed_loop_destroys_unwritten_half`.
- **Why no test saw it:** drawn bodies ran without faults, and fault tests had one thread. `engine/repeated_partial_writes_under_faults` has both, and failed in both of its runs on 0.4.0.
- **Cost:** streamed loops mark their writes again. [An earlier measurement](../streams.md) put that at 9% of the bodies' time in a five-point loop.
