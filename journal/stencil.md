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

## What is left

The waves alone account for 0.4 s of that. In each pass the slowest worker takes nearly twice as long as the quickest. We
think that some virtual processors share a core, since arithmetic that uses no memory slows by 1.6 times on 16 threads too.
Tiles are not moved between nodes.

A stencil of rank 4 has rows of 32 in its blocks and halos on four axes, so its passes are shallow, and it spends as long
in copies as in arithmetic.
