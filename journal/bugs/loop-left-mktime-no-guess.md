# `mktime` ignored a parallel loop's calls

- **Found by:** a review of the promises that 0.4.0 weakened.
- **Showed:** `main` read the hour that comes twice an hour away from what it read after a plain loop.
- **Cause:** the C library starts from the offset that its last call found, and a body's stayed in the worker.
- **Fix:** workers report the last call of the highest iteration, and the program repeats it. If their order is unknown and they disagree, as in a stencil, the loop is serial.
- **Tried:** having shipped calls report too. Their thread may have made its last report already, and the test failed in 13 of 25 runs.
- **Tried next:** to make the loop serial if a shipped call uses `mktime`. An independent test of loops showed that the policy then decided whether a deferred step failed, and that a [replay could spin](replay-that-needed-order-spun.md).
  Now a call's reply carries what it did (`engine/shipping_decides_if_a_deferred_mktime_fails`), and calls within `on` count as unordered wherever they run.
- **Not chosen:** to make every such loop serial, which a deferred step refuses.
- **What stays:** calls by a body's other threads are not repeated. By reading, if the last iteration uses both seasons and may move to another node, the layout can decide whether a deferred step refuses it.
- **Tests:** `engine/loop_leaves_mktime_its_guess`. `bodies/state_after_a_parallel_loop` required the old guess, and now requires the plain loop's.
- **Cost:** a `timegm` for each call. A deferred step refuses a loop whose calls are in doubt. It first took any of them, and an independent test saw that vary.
