# A loop that wrote early in a vast domain was refused

**Showed** in `stress/early_writes_in_vast_domain`, and as sparse writes that fitted or not by the disk's speed.

**Found by** the review of 0.2.0.

**Cause.** The forecast took the first iterations for typical, and all open arrays for written. A fast disk was filled with blocks that were not encoded.

**Fix.** Before it objects, the forecast has the next blocks taken evenly from all that are left, and measures again. That needs less evidence: twice 32 MiB,
where it was 256. It counts only arrays that have been written. Blocks are always encoded once the spill file has half its room.

**Tests.** The case, and `SmallMemory.SavesALoopThatWritesSparsely`.

**Cost.** Serial loops and ordered reductions can't be sampled, and fail only when the disk is full.
