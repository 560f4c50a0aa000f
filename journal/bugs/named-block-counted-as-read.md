# Increments through `on` conflicted if they were shipped

- **Found by:** an independent test of the loop engine.
- **Showed:** a step that only ran `on(count(i), [=] { count(i) += 1; })` threw `Conflict` under the default policy, and not with `fetch`.
- **Cause:** reads of a block that is at hand go unseen, so such a block counts as read. A call's block was brought to hand before the call ran, and any copy counted too.
- **Fix:** the block comes to hand at its first real read. Until then no window or stage may use it. A copy is shown to the worker's other threads only once it has been read.
- **Test:** `engine/shipped_increments_conflict`, under all four policies.
- **Cost:** each thread's first call on each block runs in the general version.
