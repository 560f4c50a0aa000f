# Two restores removed each other's arrays

**Found by** an independent model tester.

**Showed:** a restore of 8,000 arrays nearly always failed if another of that size began meanwhile. Nothing was lost.

**Cause:** a restore knew its own leftovers by 24 bits of their names' checksums.

**Fix:** it uses 40 bits, which makes that one in 17,000. The hidden names have no room for more.

**Test:** `backups/concurrent_restores_remove_each_others_arrays`.

**Cost:** of two restores of the same array at once, both fail one time in 256, and not just the first.
