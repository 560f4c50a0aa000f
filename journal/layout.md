# The default layout

## The problem

Each node had one box of a grid. The nightly run's hot region, 5% of the tiles, then lies on 5% of the machines: by
sampling its accesses, the busiest of 400 had 18 times the mean load. A grid of shares could leave nodes empty. And its
first share was a hash of all the extents, so a map and its cube seldom shared owners: the nightly's `hits` did not lie
with its `field`.

## Runs of several sizes

`./run bench layout` works these out from the layout's arithmetic. *Halo* is the part of the field that crosses between
machines in 20 sweeps. *Busiest* is the most loaded machine over the mean, as the median of nine cycles with 5,000
samples a machine, which alone gives 1.03. Each entry is halo, busiest.

| field each, machines | one run | 4,096² | 2,048² | 1,024² | 512² | 256² |
|---|---|---|---|---|---|---|
| 50 MiB, 16 | 16%, 5.9 | | | | | 31%, 3.7 |
| 200 MiB, 16 | 8%, 5.1 | | | | 16%, 3.2 | 30%, 2.6 |
| 400 MiB, 128 | 6%, 14.2 | | | 9%, 9.7 | 16%, 5.0 | 31%, 3.4 |
| 160 MiB, 400 | 10%, 16.7 | | | | 17%, 12.7 | 31%, 8.1 |
| 30 TB on 16 | 0.1%, 5.6 | 2%, 1.07 | 4%, 1.04 | 8%, 1.03 | 16%, 1.03 | 31%, 1.03 |
| 30 TB on 128 | 0.2%, 13.5 | 2%, 1.68 | 4%, 1.28 | 8%, 1.16 | 16%, 1.13 | 31%, 1.08 |
| 30 TB on 400 | 0.5%, 17.9 | 2%, 3.15 | 4%, 1.99 | 8%, 1.66 | 16%, 1.40 | 31%, 1.25 |

What counts is the number of rounds, so runs grow with the array, up to 256 rounds. At 30 TB that gives 1.5% and 1.12,
3.9% and 1.28, and 6.5% and 1.64 on 16, 128 and 400 machines.

Timed on an idle machine, with 16 nodes of one thread on 16 cores, in turn. The machine slowed as the runs went on.
Every run printed the same lines.

| seconds | in all | sweeps |
|---|---|---|
| medium, the old grid | 3.97, 3.47, 3.52, 3.80, 3.76, 4.22 | 1.21, 0.86, 0.94, 1.04, 0.97, 1.05 |
| medium, one run (chosen) | 3.66, 3.36, 3.15, 3.45, 4.25, 4.44 | 1.01, 0.87, 0.83, 0.91, 1.21, 1.21 |
| medium, 256² | 3.36, 3.82, 4.29 | 0.98, 1.10, 1.27 |
| two large cycles, the old grid | 7.62, 6.93, 7.15 | 2.49, 1.51, 1.60 |
| two large cycles, one run (chosen) | 6.41, 7.14, 7.15 | 1.37, 1.53, 1.64 |
| two large cycles, 512² | 6.80, 6.82, 7.45 | 1.76, 1.57, 1.83 |
| two large cycles, 256² | 6.52, 6.67, 8.37 | 1.61, 1.72, 2.06 |

On one machine, small runs cost the sweeps 10 to 20% and repay little, since copying hot blocks is cheap there. So with
under 32 nodes a run is at least 1,024². With more it is 512², on the strength of the first table. Longer
runs [did no better on 32 machines](separate-machines.md#question-10).

## Ordinary programs

The small sizes of `bench/programs`, on 8 nodes, with the old grid and the deal in turn. The machine was busy.

| seconds | the old grid | the deal |
|---|---|---|
| `rotate_axes` | 0.44, 0.33, 0.43 | 0.10, 0.11, 0.18 |
| `pulse_fold` | 0.41, 0.54, 0.74 | 0.18, 0.21, 0.09 |
| `climatology` | 1.82, 2.18, 1.45 | 1.31, 0.95, 0.94 |
| `row_digests` | 1.54, 1.40, 0.91 | 1.34, 1.18, 1.24 |
| `band_gain` | 0.41, 0.45, 0.44 | 0.49, 0.45, 0.35 |

I expected the last two to gain as well. They did not, and I have not found why.

## Other options

The first two were ruled out by arithmetic, and not built.

- **One cell for every array, equal to its block.** A map would have had the cube's 64 x 64 tiles as blocks, 32 times
  too small. So cells are chosen from the map alone, and each array's blocks divide them.
- **Powers of two alone.** A map of 170 x 230 has twelve 64 x 64 cells, which eight nodes can't share equally. Equal
  cuts fix that. They carry a penalty, so that 64 x 64 blocks win wherever they balance.
- **Estimating the emptiest share by a formula.** Cells at the edges stick out of the array. Of 3,000 random shapes,
  112 checks failed with the first formula, and 7 with the second. Counting the edge cells is exact, and takes at
  most 90 µs.
- **A wrong guess:** that a loop's layout could also answer "what is the default block?". A loop follows the open array,
  so backups lost their chosen layouts.

## Arrays that grow

The hard case is a program that opened the array earlier. If the last block is partly full, that program may overwrite
all of it that it knows, without reading it, and so wipe what was added since.

| design, none of them timed | why not |
|---|---|
| always merge such a block with its old contents | every ordinary array would pay: the last row of blocks is a quarter of a 721 x 1440 map. Blind writes would also conflict |
| copy the array into shallow blocks at its first extension | a write between the copy and the swap would be lost |
| keep old handles alive beside the new | one step could hold two drafts of one block |

So an array grows only where no block is partly full, and `growing()` makes blocks one index deep. The price is that the
user must say so at the start.

## How a deal is chosen

| choice | rule |
|---|---|
| dealt axes | the last two, or the two before a short last axis. Only the long one, if the map is long and thin. All axes, if the map can't give the shares equal parts |
| cell | powers of two, or an equal cut of the map. Among those that give each share the mean number of blocks within 10%, the one with the least estimated cost of imbalance, halos, small blocks and short rows |
| run | a share's whole part, unless that is at least twice the smallest run. On a map that is 1,024 x 1,024 indices, or 512 x 512 from 32 nodes up. Runs grow so that there are at most 256 rounds |

None of this looks at the extents of the other axes. Planning takes 2 to 90 µs.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/layout](../docs/internals/layout.md).

### The deal

A block's number and group don't depend on the length of the first axis, so an array can grow along it. Arrays that were
stored in the catalog's format 2 have no deal, and give each share one box.

### More arrays that lie together

These add to [reference/arrays](../docs/reference/arrays.md).

- A short extra axis, as in `{721, 1440, 3}`, doesn't keep an array from lying with others of its map. A new array that includes
  the map of a larger open array lies with it too, such as `{170, 230, 3100}` beside `{3100, 170, 230}`. So do a very tall matrix
  and a vector of the same length.
- An array with fewer than 65,536 elements for each node may not be stored on all the nodes, though a loop of costly iterations
  over it uses them.
- With `cyclic`, a reduction along axes is only as parallel as its result has blocks.
