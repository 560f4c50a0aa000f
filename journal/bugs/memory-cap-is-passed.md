# A node passes `--memory` for a moment

**Open.** It **showed** as 264 MiB for 260 in a run that lost a machine. `stress/memory_cap_is_passed` shows it when programs start beside one that has
its whole allowance: 405, 397 and 440 MiB for 400 in three runs. The review's `stress/many_small_blocks`, which allows twice the cap, took 366 MiB for 256.

**Found by** the benchmarks, and the review of 0.2.0.

**Cause.** Memory is taken first and made up for afterwards. Shares are set four times a second, and a worker must write its blocks out before it can give way.
The node grows too. In a nightly run on four nodes of 200M it went from 12 to 35 MiB once one was paused, which the 48 MiB that it keeps back covered.
That a larger cluster passes those is inferred.

**Tried.** On paper, giving a worker only what the others have already freed. A body that hoards would then hold all others to their least share, where they
[thrash](reads-and-chunks-fill-memory.md), and the node's own growth would remain.
