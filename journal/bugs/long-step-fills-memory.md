# A long step noted each block again for every loop

**Showed** as `loops/long_step_fills_memory`: 8,000 sweeps of 3,000 blocks took over twice `--memory`.

**Cause.** The lists of written blocks had repeats until the save. **Fix.** They are sets.

**Test.** The case. It took over a minute, so it now makes 1,500 sweeps and allows 12 MiB of growth, where it allowed 80 over 8,000.
 **Cost.** None.
