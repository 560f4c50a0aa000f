# The stencil form

## Problem

Twenty sweeps of a 7-point stencil over 800 MiB are bound by memory if each is a loop of its own, and a general
`forall` can't vectorise, because any read may miss.

## Options

| option | verdict |
|---|---|
| overlapped boxes that fit in cache | not built. With 32 levels and 800 KB, a box is 40 wide, so five sweeps repeat 30% of the work in rows too short to vectorise |
| **a wave along one axis, with a ring of planes for each sweep** | chosen. Only the axes across the wave overlap |
| ghost cells on every axis | not built. A table of places for each axis gives the ring's wrap and every edge rule at once, and the compiler hoists it out of the row. Only the last axis has ghosts |

## What went wrong

Core time for one update of the nightly's field, on a loaded AVX-512 machine:

| version | ns |
|---|---|
| offsets clamped to the radius, so that a wrong body could not read wild memory | 4.8 |
| offsets unclamped, with their maximum checked after the row | 1.07 |
| one counted loop for the aligned middle of the row, and a depth that fits the cache | 0.70 |

The clamp became branches, and the loop was not vectorised at all. Tables now have slack, and a body that reaches
too far is told so afterwards. In the second version each vector was its own loop, so the maximum was reduced
across lanes every eight elements. And the planner had chosen a depth of 20, with rings of 1.6 MB, because nothing
charged it for a tile that couldn't be cut small enough.

## How large the rings may be

We assumed that they must fit the core's second-level cache. On a processor with 512 KiB of it, the medium nightly's
sweeps took, in alternated pairs of three runs each:

| rings, KiB | sweeps, s | against |
|---|---|---|
| 768 | 1.35, 1.37, 1.48 | 1.71, 1.75, 2.14 with 384 |
| **1,536** | 1.27, 1.28, 1.33 | 1.37, 1.42, 1.49 with 768 |

Fewer passes mean fewer halos and copies, and that outweighs the slower cache. The size is now a constant.

## Two rings instead of one for each sweep

The medium nightly's sweeps still took 1.25 s to MPI's 0.52. The kernel was called for each row, and its inner loop
still took the maximum of the constant offsets. The planner made two passes, as 20 rings of three planes were too large.

Sweeps now go back and forth between two rings, which needs two planes for each sweep, not three. A kernel call covers a
box. We timed the waves alone on one node's share of the field, 80 sweeps, with AVX2 and 512 KiB of second-level cache.
These are milliseconds, the best of three, on one thread:

| depth, tile's width | 1 plane a step | 2 planes | 4 planes | 2 planes, two rows in one loop |
|---|---|---|---|---|
| 10, 32 | 628 | 541 | 516 | 563 |
| 10, 64 | 464 | 416 | 402 | 439 |
| 10, 128 | 374 | 349 | 347 | 369 |
| 20, 160 | 346 | 326 | 366 | 339 |
| 20, 320 | 319 | 308 | 336 | 315 |

On 16 threads the same shape took from 377 to 1,000 ms, as the host moved the virtual processors about. The calmest
series gave 399, 370 and 376 at depth 10 for widths of 128, 216 and 320, and 361, 349 and 475 at depth 20. So rings
much above 2 MiB are a risk, and below that the shape matters little. One pass wins, because it needs half the fresh
blocks and waits for halos once.

| option | outcome |
|---|---|
| two rows in one loop, sharing loads | built, no gain (the last column). g++ keeps a pointer for each neighbour, runs out of registers, and loads the shared values again |
| one vector at a time, with the last overlapping | built, and dropped on reading its code: 20 address instructions in the loop |
| prefetching the next step's planes between sweeps | built. 407 against 402 without, and 385 against 373. Only runs of up to 256 bytes are now asked for |
| storing results past the cache | kept: 385 against 401, and 404 against 426 |
| tiles skewed along the row, so that none overlap | reasoned only. It saves the 12 to 19% of repeated work, but each row must hand its end to the next tile |
| sweeping straight from and into blocks | reasoned only. A block's rows are 64 long and lack their neighbours, and with 20 sweeps a pass the copies are a sixth of the time |

We expected 4.5 cycles for a vector, from the loads. It takes about 6, which is what three rows from the second-level
cache and one back to it would cost.

Alternated with the version before, on a machine with AVX2, the nightly's sweeps took 0.70, 0.86 and 0.95 s against 1.00,
1.18 and 1.63. Other parts had changed too. We then put the rings in huge pages, and started with a tile that needs little
halo. Three later runs on another such machine took 0.91 to 0.95 s, so neither is shown to help.

## Where the rest goes

We timed each tile of the medium nightly on 16 cores of an idle machine with AVX2, in three runs. A worker has two tiles.

| ms in a cycle, over the workers | least | most |
|---|---|---|
| before the first tile starts | 7 | 39 |
| the tiles' own processor time | 83 | 174 |
| other threads on its core during them | 12 | 45 |
| all | 123 | 245 |

We had blamed halos and copies. In a program that only sweeps, on 4 nodes, the kernel takes 7,627 samples, copies into
the rings about 900, copies out 226, and halos, with their sockets, under 400. So what delays the first tile is most likely
the last cycle's save, which shares the core.

The spread is not Tarn's. The waves alone, in 16 threads that share nothing, show it too. These are ms of each thread's
processor time, the middle one of three runs, where one thread by itself takes 80:

| depth, width, planes a step | least | median | most |
|---|---|---|---|
| **20, 160, 2** | 83 | 115 | 182 |
| 20, 160, 4 | 88 | 125 | 187 |
| 20, 128, 2 | 88 | 121 | 178 |
| 20, 216, 2 | 79 | 119 | 189 |
| 20, 320, 2 | 80 | 176 | 278 |
| 10, 128, 2 | 91 | 122 | 179 |
| 10, 216, 3 | 86 | 120 | 182 |

No shape helps the slowest, so we take it that two virtual processors share a core there, and that this kernel gains nothing
from that. With AVX-512, on another machine, one thread takes 48 ms.

How then does MPI make four cycles in 0.46 to 0.66 s? Not by its kernel: one rank by itself takes 73 to 77 ms for such a
share, scaled from four fifths of it, against our 81. But its ranks poll, and ours sleep. In three runs, the 16 threads'
median was 115, 101 and 111 ms if they slept at the barrier between rounds, and 89, 86 and 86 if they spun there. The slowest still took 172
or so. We think that the host wakes an idle virtual processor beside a busy one. So workers now [keep their cores awake](idle-polling.md).

| option | verdict |
|---|---|
| unroll the row four times | 81 to 83 ms, against 81 to 82 |
| one plane a step, with MPI's depth of 10 and width of 128 | 95 ms |
| lend tiles to quicker nodes | reasoned only. A tile must travel both ways, and it could save at most the 60 ms between the median and the slowest |
| write each result over a row that is done with, as the MPI version does | reasoned only. It saves a quarter of the cache's traffic, but is wrong for diagonal neighbours and for overlapping end vectors |

## In registers and in place

Two options above failed because g++ would not share loads between rows, and because a result can't simply overwrite a row. Both work if the sweeper loads the vectors itself, and runs the
body over their lanes: it gathers all 27 neighbours of three rows, and the compiler drops the unused ones. No place is then loaded after a store to it.

These are ns an update for one node's share, on one core of a busy AMD EPYC of family 26, each pair from neighbouring runs. AVX2 was forced.

| stencil | AVX-512, before | after | AVX2, before | after |
|---|---|---|---|---|
| the nightly's 7 points, 20 sweeps | 0.44 | 0.31 | 0.51 | 0.46 |
| the same with fixed edges, so in two rings | 0.42 | 0.35 | 0.48 | 0.45 |
| 27 points | 1.24 | 1.19 | 1.83 | 1.21 |
| 5 points, rank 2 | 0.24 | 0.17 | 0.33 | 0.31 |
| 9 points, rank 2, floats | 0.22 | 0.12 | 0.30 | 0.21 |
| 7 points, one sweep | 1.14 | 1.08 | 1.10 | 1.18 |

AVX2's "before" already asks for the next step's planes, a little with each row, which gains about 3% by itself, and 15% for a single sweep.

| option | outcome |
|---|---|
| one ring, without registers | no gain: 0.37 against 0.35, in a model of the wave |
| registers, in two rings | 0.30 in that model, and 0.25 in one |
| six or nine planes a step, for three | no gain |
| prefetching the next level's rows inside the row loop | no gain at four distances |
| a shift whose result goes straight to memory, or `memcpy` for a vector of AVX2 | four times slower, as nothing was dropped |
| offsets that are not constants | twice as slow, so such a body goes back to rows |

With AVX2 the left neighbours are loaded one turn early, and nothing is shifted. At first only the layer that is overwritten was treated so. That was wrong at a reflected edge, where the layer
beyond is that same one. Looking for a test showed that drawn bodies had swept with the widest vectors whatever they asked for: the unity build had inlined the width.

## Beyond memory

The planner already made 20 sweeps in one pass. But a tile can't be shorter than a block, so with four threads and 100 MiB
the running tiles pushed out the blocks that the next band shares. Only as many threads as fit now sweep. This is
`bench-memory --lat 2560 sweeps`, with 1,600 MiB on 4 nodes of 100 MiB:

| 20 sweeps of unsaved data | read, in fields | written | peak, MiB |
|---|---|---|---|
| 1 thread (spilled raw) | 1.15 | 1.07 | 65 |
| 4 threads, all sweeping | 2.12 | 0.71 | 90, and 106 on saved data |
| **4 threads, as many as fit** | 1.37, 1.38 | 0.65, 0.68 | 69, and 86 |
| the same, with room for half as many | 1.28 | 0.65 | 68, and 79 |
| the same, with strips two thirds as wide | 1.39 | 0.66 | 67, and 79 |
| **16 threads, as many as fit** | 1.92 | 0.68 | 81, and 93 |

These are single runs on a busy machine, so their times mean little. Where less than a field is written the spill was encoded, so
a block is really read about twice with 4 threads, and three times with 16. We think that the threads' own memory leaves too
little for a band. A model of the planner with a plain least-recently-used cache reads 1.03 fields from an allowance of 150 MiB, and
1.00 at the lab's size. For the smallest allowances, a long tile that lets its blocks go as the wave passes should read about 1.6
with any number of threads. It was not built.

## Coupled fields and the index

| option (reasoned, not measured) | verdict |
|---|---|
| one array with an axis of components | it can be written today, but a body computes every component with one formula, and types can't differ |
| the body assigns, as in `next(0, 0) = ...` | it could skip a field, or assign at an offset |
| **a tuple of arrays in, and a tuple of values out** | chosen. One array is the tuple of one, so there is one kernel |

Each swept array has a second ring. They must have one layout, since a tile's results go whole into its own node's blocks.
The index is a method, so that bodies which don't want it are unchanged, and comes from a table for each axis, since a tile
may overhang an axis that wraps several times. The nightly's three kernels have 469, 432 and 577 instructions against 468,
433 and 570 before, with as many vector instructions. Three fields of shallow water take 1.4 ns a cell in the kernel.

## What is left

A stencil of rank 4 has rows of 32 in its blocks and halos on four axes, so its passes are shallow, and it spends as long
in copies as in arithmetic.

## The sizes of tiles

`worker/stencil/plan.cpp` cuts tiles so that one sweep's planes fit in the core's second-level cache, and the rings in 1.75 MiB more. If the array is on
disk, only as many threads sweep as have room for their tiles in half the allowance, so that a pass reads it about once.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md).

### Stencils

The kernel is compiled for three widths of vector, and each machine runs its widest. But if the AVX-512 version contains
an instruction that could give other bits, such as a fused multiply-add, the next narrower one runs
(`detail/vectors.hpp`).
