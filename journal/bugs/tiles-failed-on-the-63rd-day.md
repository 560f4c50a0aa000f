# Tiles failed once two outputs were 64 arrays apart

- **Found by:** an independent model tester.
- **Showed:** a daily step with a temporary failed on its 63rd day with "one iteration may write at most".
- **Cause:** an array's writes were kept as runs only if its bit in `Context::written` was clear, and that bit is its slot modulo 64.
- **Fix:** if the bit is set, `IterationWrites` looks whether this very array has been written.
- **Other masks:** in the dense and staged versions, reads of boxes and the forecast of spills, a shared bit only leads to the slower way.
- **Cost:** none until a program has made 64 handles, and then a short search for each write to an array that has no runs.
- **Test:** `loops/tiles_fail_on_the_63rd_day`.
