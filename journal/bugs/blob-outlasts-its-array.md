# A blob outlasted its array after an accepted loss

**This is open.**

- **Showed:** `build/tests/simulate 701290` ends with "node 0 holds 1 blobs for 0 blocks", 90 s after every array was removed. The run has harsh faults and accepted losses.
  It reports no wrong answer or lost write.
- **Found by:** the simulator's seeds 700000 to 701999, of which the others pass. It fails alike at 29dec3bc and 2153e018.
- **Cause:** not known, nor is whether the blob goes later.
