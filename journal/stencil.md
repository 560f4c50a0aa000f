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

## What is left

Copying planes in from blocks and out again costs a third to a half as much as the arithmetic, and each row pays
about 10 ns to be set up. Halos are fetched before any tile starts. The MPI program has none of these, as its field
is one contiguous box.
