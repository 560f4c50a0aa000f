# Hot spots among millions of blocks

## The problem

A plan spreads hot blocks by a sample of about 65,000 iterations, and names each block that it shifts. That suits the benchmarks, whose hot spot has 40 to 1,300 blocks.
The lab's field has 30 million blocks, and its hot spot 1.5 million. The sample meets under 3% of those, mostly once, and takes each to be 460 times as busy as the mean block.
So the plan shifts them, believes the load even, and leaves nearly all of it where it was. We found this by reading the planner, as no run here is large enough to show it.

## The options

`Handovers.SpreadAHotSpotOfAMillionBlocks` gives the real planner such a sample for 400 nodes, and sends 800,000 fresh reads through the real routes.

| | the busiest node's reads, over the mean |
|---|---|
| no plan | 36.9 |
| routes for single blocks | 28.4 |
| **those, and handovers** | 1.26 |

A handover gives another worker a fraction of one group's blocks, picked by a hash, with all their records. A block that the sample has met three times or fewer counts only
towards its group. One that it has met more often is still routed by itself, so a few very hot keys are treated as before. Each handed block is copied once in a sweep, to one worker.

| not built | why |
|---|---|
| a larger sample | it would take some 30 million entries through the caller |
| ranges of block numbers | they follow rows of the grid, so a range crosses many owners. Cut by owner, there are 140,000, and each hot one is met five times |
| moving the longest queues during the sweep | the records have by then crossed the hot owner's link and gone to its disk, which is most of their cost |

The first version also handed blocks over under even demand, since 164 sampled reads for each node differ by a quarter by chance. An owner must now be four deviations above the mean.

## What is not known

These are counts of reads, not times: nothing has run at this size. A group that is only partly hot has its cold blocks copied too. Loops that share a pass over the disk
plan apart, and may each copy the same block to a different worker.
