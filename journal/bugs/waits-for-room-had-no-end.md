# Waits for room had no end, and retries were silent

- **Found by:** an independent reading of the code.
- **Cause:** a refused write was tried again for as long as deleted arrays were being purged, which another program can keep up for ever. The pauses between a loop's tries ignored Ctrl-C. And a step that faults kept restarting said nothing.
- **Fix:** a write waits for room for two minutes, or `TARN_WAIT` if that is longer, and says so after 10 s. An interruption ends the tries. After 20 s of them, the program prints the latest fault.
- **Tests:** `Clones.AWriteStopsWaitingForRoom...` and `Decisions.AProgramSaysWhy...`. The interruption has none.
- **Cost:** such a write fails, though room might have come later.
