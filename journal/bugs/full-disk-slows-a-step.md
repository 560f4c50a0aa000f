# One full disk slows a step that spills

- **Showed:** the promises' kit reported D2 and D69 in its leg `small` (4 nodes of 16M on busy cores, seed 765607, `FAULTS=one_full`). Steps of scattered loops took 28 and 34 s,
  and so outlasted a full disk of 13 s. One took 10 s with no fault. No answer was wrong, and there was no error. With full disks of 45 s no call lasted over 20 s.
- **Found by:** a tester (model).
- **Cause:** one is traced. A worker that can't spill fails the launch, and `Setbacks::after_bad_disk` passes its node over for a minute. The step is replayed from its first loop, on three nodes of
  the four. So a step that spills late takes about 1 + 4/3 of its time: the case measures 2.4 times, and 0.8 with no full disk. The node is not tried again and again: each trace shows one replay for want of room.

  That is not all of the kit's reports. In one traced run, on a machine that was heavily overloaded, the kit flagged a call of 29 s that was never replayed. Its rule flags any call that overlaps
  10 s of a fault and ends after it, and these loops take up to 23 s with no fault. The first reports were not traced. One scattered loop alone, on up to 4.5 million elements, was
  neither replayed nor slower beside a full disk. Whether the three nodes that are left also run short of memory was not measured.

  The same run showed a rarer cost. A worker was "killed for filling the node's disk with 11 MiB of temporary files", and the step was tried again. It seems that its spill file had grown between the node's
  last look (`excess_of`) and the moment that something else filled the disk.
- **Fix:** [the same question](four-full-disks-fail-a-loop.md) is asked after any launch that spilled, so the next step avoids the full disk from its start. A program's first step that spills
  is still replayed once, and so is one under which the disk fills.
- **Tests:** `network/full_disk_slows_a_step`. The kit's leg was not run again.
- **Cost:** that call.
- **Tried:** only on paper. To keep the other nodes' work needs a replay of one node's part alone, which is a new way to recover. To leave out nodes with full disks from the start would
  slow the steps that never spill, and not help one under which the disk fills. To hold the writes in memory would pass `--memory`. A shorter time than a minute would cause more replays.
