# A node passes `--memory`

**Found by** the benchmarks, and the review of 0.2.0. `stress/memory_cap_is_passed` checks the first form. `stress/tiny_blocks_pass_memory_cap` checks the second.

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

## In a save of very many tiny blocks: fixed

- **Showed:** as 365 MiB for 256, with 87,000 blocks of 1 KiB on each node.
- **Cause:** the worker took about 2.3 KiB for each block before the save and 2.9 at its end, and the node grew from 4 to over 80 MiB. Neither could give that back, so no division of the memory would help.
- **Fix:** the steps below. Each figure is the peak of a node and its worker in the case, in MiB of 64, with the earlier steps in place. From the third on, the program lingers after its save,
  which the case did not use to do. That had hidden the node's last 10 MiB.

  | change | peak |
  |---|---|
  | none | 78 |
  | small blocks are aligned by hand, as glibc's aligned allocation can't reuse its own gaps; a block's rare fields are kept apart | 71 |
  | a dense block has no lists, and mutexes of 4 bytes; the node's heap is tuned as the worker's is | 69 to 72 |
  | no huge pages under 96 MiB; the worker leaves 512 bytes a block for the commit | 64 to 65 |
  | the node keeps no table for a block with no patch; spare buffers are held to their limit exactly | 60 to 62 |
  | the worker trims its heap as such a workspace ends | 60 to 61 |
  | the cache notes no saved block that has left memory | 57 to 60 |
  | it also trims after the save, and very many blocks are sure of only a twelfth of the allowance | 55 to 58 in 12 runs |
- **What is left:** a node keeps about 400 bytes for each block that it holds, and can't page them. The case is near the most blocks that fit: they take 26 MiB of the node's half.
  `stress/index_of_blocks_passes_memory_cap` has twice as many, takes about 105 MiB, and is expected to fail.
