# Bodies that write lines, and loops over plain memory

## The problem

Tarn was tried with a modeller's programs, on three nodes with a core each. No answer was wrong, but every body that writes a column or a
row was slow: `b = 2a + 1` took 40 times as long by column as by element. A mesh with a body for each cell took 127 times as long as plain
C++ on one core. Beyond memory a running total along time never ended.

Only a write at the loop's own index was direct. Any other entered the runtime, took an entry of a hash table, travelled as 20 bytes, and was
played against a table of winners at its home. Every later read of that array searched the entries.

Unless a table says otherwise, figures here are single runs on a busy machine, so trust only factors of two.

## Runs

An assignment next to the last one now extends a *run*: four comparisons and a store, with no lock and no allocation. Runs of consecutive
iterations that lie side by side join into a *sheet*, whose values travel at their own size. A block that has only sheets sorts them by
iteration and copies them. Any other use of the array turns its runs back into entries, so the old path is the fallback and the rules are unchanged.

| choice | why |
|---|---|
| Runs are kept by index, not by block and offset. | In an array that grows, each element of a series is in another block. |
| The test is a call into the library, and not inline. | It adds no code to every body. But a read of the array being written cost 14 ns, and was 39% of the mesh's profile. Reads now test a box around the runs inline, and the call is 2% of a profile half as long. |
| Sheets stay listed until their block is next used. | Storing them as soon as they fill a block was built, and is in the history. It took a running total from 3.8-4.3 s to 3.6-3.8, and tridiagonal solves from 2.8-3.0 s to 2.5-3.7. That is within the spread, for a second state of a block's writes. |

The first version gained nothing on columns. The top of the column `(0, y, x)` has the same four-axis index as the iteration `(y, x)`, and
was taken for the iteration's own element.

## Why the running total stalled

The guess was that unsaved writes crowded the blocks out of memory. **That was wrong**: with runs it still had not ended after 40 s. The cause
was lending. A borrowed piece of a few hundred series needs the lender's whole stack of blocks, 24 MB of a node's 128. That pushed out the
borrower's own stack, and a block that has left memory is read an element at a time until it earns another copy.

| 730 MiB, with `--memory 128M` | lending | no lending of such pieces |
|---|---|---|
| each cell's mean | 6.3 s | 1.1 s |
| running total | over 320 s | 5.2 s |

Lending stops only while the worker pages, and only if it has measured large stacks, so dense loops on slow machines still lend.

## `for_lines` and `for_tiles`

The study proposed pieces that each fetch a stack, on the path of Dask's chunks. That path has no order among writes, no serial fallback and
no first failing index, so each promise of `forall` would have had to be built again. Instead a body may now `get` and `put` boxes, and the new
loops are ordinary ones that do so. A put is a run. In the program, in an OpenMP region and in a shipped call, both go element by element.

A stack that doesn't stay in memory would be read again for each line. There are two defences:

- The caller copies such an input into a temporary with thinner blocks. The first limit, a quarter of `--memory`, hung at 16 MiB, where the
  processes themselves take nearly all. It now allows for those.
- That is still a prediction, since programs share a node. So a thread that finds itself loading blocks again copies a *strip* of many lines at once.

A temporary is a transient array, as Dask graphs had. A workspace's arrays are fixed, so one that is made late has the step replayed. That is
why scan, select and sort use none: the snapshot lets them work in place.

| call | how | not chosen |
|---|---|---|
| `scan` | Tiles of whole lines. For long lines, one pass stores each stretch's last total in the result, and a second fills the stretches. | Parts summed in parallel would not have NumPy's bits. So a single line is read by one thread, and takes six times a saved map. |
| `select` | Count by tile, then write. | Creating the result would take effect at once, and not with the step. |
| `sort` | A sample sort whose ties go by position. | A merge sort needs no table of counts, but makes seven passes for 2^24 keys. The table limits the size. |
| `forall(box)` | Over an array's domain with a test, if the box is over a 64th of it. Otherwise shifted. | Skipping blocks in the workers would serve both, but every way to run a loop would need to know the box. |

## Reductions along the days of an array that grows

Lazy xarray now copies such an array into usual blocks first, if its days don't fit in memory. A mean or maximum of 730 MiB with
`--memory 128M` took 3.3 s, where it had taken 65. `for_lines` does the same.

`tarn::reduce` doesn't know what its body reads. Few slices that take 32, and then 8, days at a turn were tried, and did not end within 12 s on a
quarter of that data, as the threads waited for single elements. It now copies the body's *values* into a temporary with usual blocks, and reduces that.
This serves every operator. Scattered `+=` and `raise_to` would need no room on the disks, but could not give an ordered operator or a mean of integers.

The first rule copied only if one stack of blocks passed a third of the memory. With stacks of 24 MB in 128 MiB it copied nothing, and had not ended after
120 s. The rule now counts all the stacks that a node reads. On a busy machine the planner then lent most of the copying loop's iterations, whose reads wait for the disk. That was not pursued.
There a mean or a maximum took 13 to 18 s, against 4 to 5 s in memory, and xarray's took 6 to 8 s. It was not timed on an idle machine.

## Sums

| change | core-seconds or seconds, on a busy machine |
|---|---|
| A skewed group-by looked at the floating-point modes for each term, and branched on each rounding error. It now looks once for a batch, and adds into the pair without branches. | 3.7 s fell to 1.9 s |
| For a mean along time, the guess was that the walk through memory was to blame. Eight neighbouring strips went on together, 2 or 8 days at a time. | **No gain**: 4.0 core-seconds in the body's loop became 4.2 to 4.5 |
| The next guess was the transposing. Values were stored in the order in which they came, for a wrong answer. | **No gain**: 3.9 |

The exact sum itself takes a quarter of that mean's time, so pairs of doubles would gain little. The rest is the body's general version, which works out
the block and the place anew for each element, in some 40 instructions. Calling its dense version for each row should remove most of that. Not tried.

## Results

Seconds with the save, as the median and range of three runs, alternating with 9ccf3457 on an idle machine of 32 cores. Each program had three
nodes of one core, and up to seven such clusters ran at once. Every program but the running total in 128 MiB checks all its answers. "As
written" is the study's program, unchanged. The new calls' programs are in `bench/programs`, at their large size. Each ratio is over
plain C++ on one core in the same runs.

| program | before | as written | ratio (aim) | with the new calls | ratio (aim) |
|---|---|---|---|---|---|
| tridiagonal solves | 6.5 (6.4-6.8) | 3.2 (3.2-4.5) | 1.5 (1) | 2.6 (2.6-3.0) | 1.2 (0.6) |
| mesh, a body for each cell | 31 (31-34) | 14.6 (14.2-17.4) | 20 (5) | 3.5 (3.1-3.6) | 5.5 (2) |
| Poisson | 4.0 (3.7-4.2) | 2.0 (2.0-2.2) | 4.2 (4) | 1.06 (1.06-1.11) | 1.2 (1.5) |
| sort | | | | 0.77 (0.74-0.79) | 0.41 (0.7) |
| `b = 2a + 1` by column, unsaved | 0.91 (0.82-1.10) | 0.42 (0.39-0.45) | 11 times by element (2) | | |
| the same by row | 0.94 (0.85-1.03) | 0.32 (0.28-0.37) | 8 times by element (2) | | |
| running total of 730 MiB, in 128 MiB | over 58 | 3.7 (3.5-4.0) | | 3.2 (2.9-3.3), by `scan` | |

The new Poisson program uses FFTW's real-to-real transforms, which are slower than the study's on one core too. Against the study's 0.42 s its
ratio would be 2.5. The new mesh program keeps its columns whole.

In memory, a running total of 730 MiB takes 3.2 s by `forall`, 2.1 by `for_lines` and 1.3 by `scan`, against 1.2 for a saved map. A scan of one line of 2^24
takes 0.59 s (0.59-1.12), against 0.11. Two programs that nothing was tuned to, `covariance` and `hot_spells`, have ratios of 0.41 and 0.64.

The table is from before reads tested that box. On a busy machine the mesh as written then fell from 44 to 22 core-seconds.

What is left, by the profiles: the first touch of fresh memory for lists and blocks, the strided copies in and out of columns, and for the
mesh, copying 110 MB of whole blocks in each loop for a few neighbouring columns. A small `get` should fetch only its part.

## On an idle machine

These are medians of three runs of b7532f2b's large programs, on three nodes with a core each, with answers checked. The figures are times over plain C++ on one core.

| program | as written | target | with lines | target |
|---|---|---|---|---|
| tridiagonal solves | 1.3 | 1 | 1.0 | 0.6 |
| mesh | 17 | 5 | 5.5 | 2 |
| Poisson | 1.6 | 4 | 1.2 | 1.5 |

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md).

### Writes

Assignments to neighbouring elements extend a *run*, without entering the runtime (`workspace/own_runs.hpp`). Runs travel
as plain values, and their home copies them into the block in the order of their iterations. Any other use of the array
turns them back into single elements. The body knows a box around its runs, and reads outside that box inline.

`for_lines`, `for_tiles`, `scan`, `select` and `sort` are ordinary loops whose iterations get and put boxes
(`detail/portions.hpp`). Neighbouring lines read the same *stack* of blocks. If a stack would not stay in memory, the
caller first copies the array into a temporary with thinner blocks. A worker that is short of memory lends no pieces with
large stacks, as they would push out the borrower's own.
