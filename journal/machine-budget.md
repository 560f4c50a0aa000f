# What a machine pays for the nightly run

## The problem

A lab machine holds four times its memory, and its disk is the tightest limit. `./run bench budget` has three nodes that count as separate machines, and gives their costs
for each GB of field and cycle. Its *scale model* gives each a tenth of a lab machine's cores, disk and link. The disk is a preloaded library, which a node and its worker share.

These are core-seconds of 9ccf3457 at four times memory, with 4,800 MiB of field, on a busy Emerald Rapids Xeon. The floors are from small programs that do only that work.

| work | AVX-512 | AVX2 | floor (AVX2) |
|---|---|---|---|
| fill and sweeps | 2.5 | 3.3 | 0.9 (1.4) |
| lookups and records | 2.5 | 2.7 | 0.35 (0.5) |
| columns, patches and the reduction | 3.0 | 3.7 | 0.9 (1.4) |
| encoding and decoding | 2.9 | 3.6 | 1.25 (1.7) |
| TLS and sockets | 1.9 | 2.1 | 0.5 (0.9) |
| copies, checksums, pages and calls to the disk | 1.3 | 1.2 | 0.25 |
| event loops, and waking threads | 1.7 | 1.9 | |
| **all** | **15.8** | **18.4** | **4.1 (6.0)** |

The disk moved 3.57 GB, where the three replicas and one pass need 1.7. With 730M of memory for 400M it still moved 3.31.

## Each step by itself

These are single runs on four cores of an EPYC of family 26 whose other cores were overloaded, so trust bytes and ratios, and not seconds.

| step | gain |
|---|---|
| [records stay packed](packed-records.md) | spill traffic fell from 1.19 to 0.96 GB, with an early and useless form of the allotment |
| [sweeps without guards](one-nan.md#sweeps-without-guards) | 12 to 14% of the waves alone. In a whole run's profile, 8% of the kernel against the unchanged columns |
| pieces of up to 16,384 iterations | the scheduler's turns fell from 1.3% of a run's samples to 0.35% |
| memory that is kept through scans | below |

A piece grew only if the time between two pieces was short. In a convoy that includes the other loops' turns, so now only its own time counts.

## Memory that is kept through scans

An encoded blob is a second form of a page, and so ends with the version that it belongs to. GB of disk, with 1,600 MiB of field and three cycles:

| `--memory` | field over memory | no allotment | up to half the room | switches of thread, thousands |
|---|---|---|---|---|
| 450M | 1.2 | 3.64 | **3.04** | 75 to 55 |
| 243M | 2.2 | 3.79 | 3.77 | 100 to 90 |
| 133M | 4 | 4.58 | 4.86 | 127 to 133 |

So the allotment now leaves each thread 64 MiB, and is only a sixteenth of a smaller memory. Both sides here spilled about 0.35 GB of results for [resuming loops](../docs/internals/exchange.md), which were
packed afterwards.

| what was tried | what happened |
|---|---|
| blobs in half the room, of which one goes at each early return of a block | reads of the store rose from 0.80 to 0.96. A stencil's bands plan on three quarters of the memory, and each miss let a new blob in |
| a limit that loses 16 times as much at such a return as it gains at another miss | 0.78 and 0.85. A trace showed why: each cycle's records pushed every blob out before it was read |
| **one allotment, for pages that would spill and then for blobs** | the table. The trace had also shown 100 of 180 MiB held by threads, in blocks that the scan had passed, while records spilled |
| asking threads for those blocks whenever the allotment is squeezed | a hundred times in half a second, for little. It is now done every 20 ms at most |

A trial had saved 0.45 GB with 330 MiB for blobs alone, and we expected that. But the same bytes save as much when records have them, and the nightly's records fill any memory that
is under about half the field. So blobs pay in loops without records, or with more memory than the lab has.

## What spills, and in which order

At d3a31a34 the disk moved more than at 9ccf3457, and we had blamed lots. Counting the pager's writes by kind showed the cause: [tapes](repeating-scattered-loops.md) took 0.2 to 0.3 GB and were never read.
They also had the same claim to the allotment as records, which cross the disk twice. Five changes landed together:

| change | why |
|---|---|
| before any fault, a tape may take a thirtieth of the disk's rate | Its limit counted only the processor's time. **The price:** where the disk is the limit, a loop's first loss repeats nearly all of that loop. That was not timed. |
| tapes have no part in the allotment | They cross the disk once at most. |
| the newest records spill first | The oldest are needed first, and the room that they free then holds their results. |
| the allotment may be three quarters of the room, and an early return costs it 4 gains for 16 | One return reads a third of a block. It cost 8 blocks' room, and so up to 16 blocks' traffic. A trace had the allotment fall from 143 MiB to 3. |
| 12 MiB are kept free for each thread and one more, for an eighth of the room | The rest now holds records. Three runs' peaks were 0 to 5% over `--memory` before, and 2 to 4% after. |

The first was all but idle in a run on loaded cores with the data in memory. There the other four cut the records read back from 343 MiB a node to 111, which is 0.29 GB with their writes.
They were not measured singly.

**A wrong trail:** the first trace printed to the workers' standard error. That counts as a body's output, so the convoy was replayed loop by loop, and the store's reads tripled.

## Decoding in place

An earlier trial found no gain, and `bench-codec` still shows a tie at best, as its scratch block stays in the cache. A worker's does not: scattering lines to it took 1.8 times as long as reading
the low bits, against 0.35 in the benchmark. It was also one page larger than a block, so it fitted no gap that a block had left, and was often faulted in afresh. Without asking ahead for a tile's
lines during its prediction, the benchmark was a tenth slower in place.

These are core-seconds from one profile of each side on an idle machine, with AVX2 and `--memory 730M`. The two runs read the store for 0.77 and 0.83 GB.

| | before | after |
|---|---|---|
| prediction, scattering and conversion, on the threads that read ahead | 1.06 | 0.92 |
| the Rice code there, which did not change | 0.27 | 0.30 |
| page faults and giving memory back, with the changes above | 0.62 | 0.42 |

So decoding costs about a sixth less. A node now keeps a sixteenth of its memory for reuse, for a thirty-second. Its faults took 0.24 core-seconds on loaded cores, and on the idle machine fell from 0.03 to 0.01.

## Blocks that were read twice

Processor time is spread thinly, and the scale model waits for its disk, so we traced every read and spill of each worker by phase. These are single runs of two cycles at the full size,
with `--memory 400M`, on three cores of an overloaded EPYC of family 26. The data was in `tmpfs`, so trust only the counts. A worker has about 1,600 blocks, and the first four rows are for one worker in the second cycle.

| | floor | before | with the stencil's step | with the sweep's too |
|---|---|---|---|---|
| a stencil's reads, for each block that it writes | 1 | 1.51 to 1.65 | **1.34 to 1.37** | 1.29 to 1.33 |
| blocks read by the convoy's main sweep | 1,600 | 1,940 to 2,120 | 1,990 to 2,010 | **1,600** |
| and by the sweeps after it | 0 | 220 to 280 | 190 to 270 | about 270 |
| MiB of records spilled in the main sweep | 0 | 360 to 410 | 390 to 420 | **270 to 280** |
| GB of disk, for each GB and cycle | 2.0 | 4.59 to 4.67 | 4.42 | 4.17 to 4.26 |

**The stencil's step.** Blocks left memory by age. So inputs that no tile needed any more, and outputs that were already uploaded, pushed out the two rows that the next band reads. A stencil now counts each block's readers,
and the last one tells the pager to drop it first. It is only advice, so it can't break the bound on memory, as pinning the rows could. On disk, neighbouring bands also share the halos at their sides. What is left is the
perimeter: a region is 16 blocks by 16, and a halo costs a whole block.

**The sweep's step.** A block was read again some 45 reads after its first, which is also the size of a range, so we first blamed ranges that are swept twice. But the trace had all four loops in step. They read *ahead* in the order of
a block's group, while a sweep crosses all of a home's groups row by row. So blocks came up to four rows early, and left unused. Each such miss also shrank the allotment, so that records spilled. Now a loop that
follows a sweep reads ahead in its order, and one that runs records leaves that to their queues. One read serves the whole convoy, which cut the reads handed to other threads from about 4,100 to 1,700.

| what was tried | what happened |
|---|---|
| the reduction lets go of each block as it moves on | It had held about 100. With those gone the allotment took their room, and the later sweeps read 800 to 1,100 blocks. A lookup's second read often falls in the row behind, and an iteration that finds that gone just waits for another sweep, so the allotment never heard of it. |
| any failed look for a block that has just left counts against the allotment | That cured it. But scouting looks for every block, and took the allotment to nothing just as the records came. |
| **only a queued iteration's look behind the sweep counts** | the table |
| an early return costs 12 gains, for 4 | 4.24 GB for 4.17. It stays at 4. |

One run of a traced trial build replaced all its workers in the first stencil, and replayed the step, with the right lines. Its history was not kept, so the cause is unknown. It did not recur in some 30 later runs, of which 12 were of the final code at that size.

With rough data (2,400 MiB, one sweep) the disk moved 6.31 GB for 6.42. At sixteen times memory, which leaves a node 50M, it moved 10.6 and 10.9 for 10.95. Hardly a band fits there, and most blocks are read several times.

## Waking threads

A sample of the switches of thread showed that over a third came from waking a thread with a mutex held. On busy cores the woken one takes the waker's core, waits for the mutex, and gives the core back. The pager did that itself, and
the event loop's pool through `std::condition_variable_any`, which has a mutex inside. Both now wake after unlocking. And while nearly all pages were held, each release woke a thread of the pager that had nothing to do.

| thousands of switches, for each GB and cycle, with 2,400 MiB | before all of these | the two steps above | waking after unlocking | and only for work |
|---|---|---|---|---|
| four times memory | | 80, under a heavier profiler | 61 | |
| sixteen times | 806 | | 406 | **264** |

At the full size all the steps together took them from 61 to 46. **On the overloaded machine that shows no gain in core-seconds.** These are two profiles of each side, in turn, with AVX-512. Calls to `tmpfs` took 2.3 to 2.4 more.

| work | floor | dead8b2a | d44585ce |
|---|---|---|---|
| fill and sweeps | 0.9 | 1.2, 1.2 | 1.3, 1.3 |
| lookups and records | 0.35 | 1.5, 1.4 | 1.5, 1.6 |
| columns, patches and the reduction | 0.9 | 1.7, 1.7 | 1.6, 1.9 |
| encoding and decoding | 1.25 | 1.2, 1.3 | 1.2, 1.2 |
| TLS and sockets | 0.5 | 2.1, 2.1 | 2.2, 2.3 |
| copies, checksums and pages | 0.2 | 0.8, 0.8 | 0.7, 0.9 |
| event loops, and waking threads | | 2.3, 2.1 | 2.1, 2.4 |
| **all** | **4.1** | **10.9, 10.6** | **10.5, 11.5** |

The floors are the Xeon's, which is the slower processor. Outside the program's own kernels, no function of user space takes over 0.3 but the cipher, with 0.6, and the predictor, with 0.4.

## All together

**Every aim is missed.** These are single runs at the full size on an idle EPYC of 32 cores, with AVX2, three or four at a time on separate cores. The last two columns are from one machine, and differ only by the two sections above.

| | aim | floor | d3a31a34 | e64201c7 | 8829e842 |
|---|---|---|---|---|---|
| the scale model, seconds | 100 | 55, by the disk | 154 | 157 | **127** |
| its GB of disk | | 1.7 | 3.98 | 4.20 | **3.30** |
| the same with 730M, seconds | | 55 | | 125 | 116 |
| its GB of disk | 2.7 | 1.7 | | 3.22 | **2.77** |
| the scale model in memory, seconds | | | 77 | | |
| 730M on the plain disk, GB of disk | 2.7 | 1.7 | 3.23 | 3.24 | **2.90** |
| its core-seconds | 14 | 6.0 | 17.4 | 15.5 | 14.9 |

Against 9ccf3457, these are medians and ranges of three runs in turn on such a machine, five cases at a time. They have 2,400 MiB of field and three cycles. 8572ac90 has other work too.

| | 9ccf3457 | 8572ac90 | GB of disk | core-seconds |
|---|---|---|---|---|
| the scale model with 400M, seconds | 53.5 (52.9 to 57.6) | 50.7 (49.2 to 50.8) | 3.56 to 3.37 | 20.9 to 20.2 |
| the scale model in memory | 27.7 (27.7 to 31.5) | 28.9 (28.7 to 30.0) | 1.45 to 1.46 | 15.2 to 15.9 |
| 365M on the plain disk | 29.7 (28.2 to 31.8) | 27.3 (24.5 to 27.3) | 3.57 to 3.33 | 16.7 to 16.4 |
| 16 threads a node, with 400M | 37.6 (35.6 to 42.3) | 34.7 (31.5 to 35.3) | **3.52 to 3.73** | 23.3 to 21.4 |
| rough data: 1,600 MiB, one sweep, two cycles | 14.7 (14.2 to 15.7) | 13.1 (12.3 to 13.7) | 5.50 to 5.14 | 19.9 to 17.5 |
| the medium run, six times | 3.06 (2.54 to 3.19) | 2.93 (2.41 to 3.21) | | |

Expert MPI took 3.02 s for the medium run, so the two are level. With 16 threads a worker's event loop took 0.98 s for 1.10, where the aim is 0.5. That case still writes its tapes, probably as its threads
share five cores and so seem slow. The link carries the same, but 4% more in memory. In the scale model the store's reads rose from 0.86 to 1.14. They had risen as much before the changes above, when
[halos began to come from replicas](lent-tiles.md). Sixteen times memory and a field of floats were not run.

With the [two steps for blocks that were read twice](#blocks-that-were-read-twice), and waking after unlocking, **every aim is still missed.** These are three runs in turn at the full size, on a separate machine with AVX2.
Other benchmarks filled its remaining cores, and the data was in `tmpfs`, so its core-seconds are too high to set beside the aims.

| | aim | 9ccf3457 | 6220886e | GB of disk | core-seconds |
|---|---|---|---|---|---|
| the scale model, seconds | 100 | 143.6, 138.7, 139.6 | **128.0, 124.5, 127.5** | 3.42 to **3.09** | 22.6 to 21.9 |
| the scale model in memory | | 72.8, 77.6, 74.9 | 70.8, 69.2, 72.7 | | |
| 730M on the plain disk | 2.7 GB | 82.2, 69.1, 78.6 | 67.2, 71.0, 77.7 | 3.25 to 2.93 | 18.2 to 16.8 |
| 16 threads a node, one run | | 117 | 95 | **3.47 to 3.63** | 26.8 to 22.2 |

With 16 threads a worker's event loop took 1.08 s for 1.24. Sixteen times memory took 179 s and 7.65 GB, against 52 s in memory, where the aim is twice.

Just before those steps, on another machine and a real disk, 2d0bda37 moved 3.34 to 3.40 GB in the scale model and 2.83 to 2.90 with 730M. So they save **8% of the model's bytes, and show no gain with 730M.**
One pair of runs with 730M, both in `tmpfs`, did give 3.57 for 3.82 over two cycles, and a quicker disk is given more tapes. The steps' seconds were not timed against the commit before them.

## What stands in the way

In the scale model the stencils take 68 of the 127 s, against 20 in memory, and more memory does not shorten them: they wait for the disk, which is 84% busy over the run. The calls mostly wait for the cores.

| next step | what it could gain (**estimates**) |
|---|---|
| hold a stencil's last blobs back, and send them while the next loops scout | 10 s with 400M, and 26 with 730M. Others now read a home's blobs from the store once they are sent, so that needs a state between |
| let a convoy's sweep follow the stencil's tiles, having scouted first | 0.35 GB and 0.6 core-seconds. Unlike a stencil that ends a convoy, it needs no other program, but one launch must span two steps |
| larger regions | up to 0.15 GB. Their perimeter costs a stencil 0.3 reads for each block, and the lookups 0.17. But a busy place would be spread over fewer nodes |
| less memory for records that are open or being gathered | 0.03 GB for each 25 MiB. In mid-sweep about 100 MiB of 400 can't leave memory, and 240 of 730. We did not divide that by use |
| large temporary buffers that need not be contiguous | 0.3 core-seconds of faults. Each takes fresh memory, and the pager then gives back slivers, which splits huge pages |

## What failed, or was not built

| idea | finding |
|---|---|
| a quicker predictor | it is half of the codec, and near the limit of 30 unfused operations for each vector and axis. Fusing them is a new format |
| many blobs in one message | not built. A link already joins the frames of one turn, so the gain must come from asking in bursts. By count, reads cause a quarter of the switches of thread, and uploads a twentieth. That is about 0.3 core-seconds (**estimate**). It needs a `BlockSource` that can be asked for several blocks' blobs without a thread waiting on each |
| a cheaper check of a call's reads | not built. It is 1.2% of a run. g++ reduces three vectors across their lanes for each row of a patch |
| one pass over the disk for a cycle | not built: see above |
| less work on a worker's event loop | not built. With two threads a node, 0.65 of its 1.2 s is sockets and TLS, which other threads take over on four cores or more. The rest has no function above 0.06 |

## What twice MPI would need

On 16 cores of an idle EPYC of family 25, with AVX2 and a disk of 1.6 GB/s, one profile of the medium run gave these core-seconds:

| | bodies | workers' loops | nodes | encoding | idle | seconds without the profiler, median of three |
|---|---|---|---|---|---|---|
| 0.4.0 | 37.3 | 8.0 | 7.8 | 5.1 | 18.5 | 4.43, 4.17 and 4.03 |
| 0b0bb4e2 | 37.8 | 8.9 | 8.4 | 5.1 | 29.4 | 4.39 |

So a loss of 9% since 0.4.0, which another idle machine showed, is inside this one's noise, and is still unexplained. The work is the same to 3%, so look at the waiting first.
A second pair of profiles, of 0.4.0 and d3a31a34, had 0.7 more core-seconds in records, 0.5 in waking threads, 0.6 less in reductions and 1.7 more idle, of 54. The sweeps were the same. 0.4.0 itself took from 2.27 to 3.18 s
in nine runs there, and d3a31a34 from 2.39 to 3.33 in eight. Their medians were 2.72 and 2.81.
MPI's phases took 2.5 s there, and its saves 1.9. Tarn's bodies alone take 2.3 s of 16 cores. Twice MPI is 2.2 s, so removing every event loop, save and idle moment would not do.
It needs those halved, from 2.1 s, and the bodies halved too, which would put them within twice their floor.
