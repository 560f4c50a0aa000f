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

## All together

The aims were 12 core-seconds and 2.7 GB of disk. **Both are missed.** These are single runs of `./run bench budget spare --size half`, which is 2,400 MiB of field and 365M a node, on
those overloaded cores with the data in memory. 49645052 also has lots, and loops that resume.

| | core-seconds | disk | store read | spill read | spill written | link |
|---|---|---|---|---|---|---|
| 9ccf3457 | 17.6 | 3.27 | 0.75 | 0.60 | 0.57 | 1.19 |
| 49645052 with `TARN_LOTS=never` | 17.7 | **2.96** | 0.73 | 0.46 | 0.42 | 1.22 |
| 49645052 | 17.2 | 3.39 | 0.84 | 0.49 | 0.72 | 1.19 |

So lots cost 0.43 GB there, which is more than all else has saved. Most of it is spilled and never read back, and the cause was not found. Core-seconds differ by less than such runs do.
On rough data, with one sweep, two cycles, 1,000 MiB and 330M, the disk moved 5.62 GB for 9ccf3457's 5.11, and the link 2.32 for 1.99. That run had lots too, and was not repeated without.
The scale model was not timed at its full size, nor were sixteen times memory, 16 threads or a field of floats.

## What failed, or was not built

| idea | finding |
|---|---|
| decoding in place, and converting each plane while it is in the cache | 3.6 to 4.0 ns a value, and no change without the first. Scattered lines are dearer to write to cold memory than to warm scratch, and prefetching did not cure it |
| a quicker predictor | it is half of the codec, and near the limit of 30 unfused operations for each vector and axis. Fusing them is a new format |
| many blobs in one message | not built. A link already joins the frames of one turn, so the gain must come from asking in bursts. By count, reads cause a quarter of the switches of thread, and uploads a twentieth. That is about 0.3 core-seconds (**estimate**). It needs a `BlockSource` that can be asked for several blocks' blobs without a thread waiting on each |
| a cheaper check of a call's reads | not built. It is 1.2% of a run. g++ reduces three vectors across their lanes for each row of a patch |
| one pass over the disk for a cycle | not built. A stencil would have to end a convoy, and it now runs in [lots](lots.md) |

## What twice MPI would need

On 16 cores of an idle EPYC of family 25, with AVX2 and a disk of 1.6 GB/s, one profile of the medium run gave these core-seconds:

| | bodies | workers' loops | nodes | encoding | idle | seconds without the profiler, median of three |
|---|---|---|---|---|---|---|
| 0.4.0 | 37.3 | 8.0 | 7.8 | 5.1 | 18.5 | 4.43, 4.17 and 4.03 |
| 0b0bb4e2 | 37.8 | 8.9 | 8.4 | 5.1 | 29.4 | 4.39 |

So a loss of 9% since 0.4.0, which another idle machine showed, is inside this one's noise, and is still unexplained. The work is the same to 3%, so look at the waiting first.
MPI's phases took 2.5 s there, and its saves 1.9. Tarn's bodies alone take 2.3 s of 16 cores. Twice MPI is 2.2 s, so removing every event loop, save and idle moment would not do.
It needs those halved, from 2.1 s, and the bodies halved too, which would put them within twice their floor.
