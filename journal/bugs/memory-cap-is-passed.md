# A node passes `--memory`

**Found by** the benchmarks, and the review of 0.2.0. `stress/memory_cap_is_passed` checks the first form. `stress/tiny_blocks_pass_memory_cap` shows the second, and is expected to fail.

## When programs start beside one that has filled it: fixed

- **Showed:** as 397 to 441 MiB for 400.
- **Cause:** a newcomer got its share at once, while the worker that lost it was still writing its blocks out.
- **Fix:** what a worker has yet to give back is withheld from the others. One that gives nothing back for 2 s is not waited for, or a body that hoards would hold all others to their least share, where they
  [thrash](reads-and-chunks-fill-memory.md). The case then took 362 to 382 MiB in four runs.
- **Tests:** `node.MemoryShares.AreGivenOnlyAsOthersFreeThem` and `AreNotHeldBackByAHoarder`.
- **Cost:** a loop that starts on a full node starts with less memory, and may keep to fewer threads until it ends.
- **Tried:** on paper, delaying the new worker's start. With much memory that would take minutes.

### Again, on a busy machine: fixed

- **Showed:** as 342 to 401 MiB in 36 runs.
- **Cause:** each of the three newcomers passed its allowance by about 10 MiB before it had measured itself, and the next look then allowed it what it had taken.
- **Fix:** an allowance no longer grows by being passed, and while memory is owed, up to 8 MiB more is withheld for each growing worker but one. The case then took 331 to 372 MiB in 60 runs.
- **Tests:** `node.MemoryShares.DoNotGrowByBeingExceeded` and `LeaveSeveralNewcomersRoomToOvershoot`.
- **Wrong guess:** that the case added up figures of different moments. Reading each twice gave the same peaks.

## In a save of very many tiny blocks: open

- **Showed:** as 365 MiB for 256, with 87,000 blocks of 1 KiB on each node.
- **Cause:** the worker took about 2.3 KiB for each block before the save and 2.9 at its end, and the node grew from 4 to over 80 MiB. Neither could give that back, so no division of the memory would help.
- **Tried:** nothing. A lower limit on blocks would refuse loops that are saved today. In the case itself the node takes 33 MiB and the worker 51, for 22,000 blocks. The worker would have to keep under half as much for each.
