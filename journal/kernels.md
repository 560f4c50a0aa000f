# Everyday loops

`./run bench kernels` shows where everyday loops fall short. The figures below come from a 32-core
AMD EPYC with a load average of 50 to 900, so wall times show only large changes. Profile samples
and a thread's own processor time are steadier.

## Reductions of a whole domain

| nanoseconds a value, on 2,048 values in cache | before | after |
|---|---|---|
| `nanmax` of doubles | 1.00 | 0.16 |
| `nanmax` of floats | 1.00 | 0.12 |
| `nansum` of doubles | 1.46 | 0.46 |

The search for extremes was written to vectorise, and was believed to. The profile showed a scalar
loop: g++ 12 had made a branch of the test for NaN. The test is now a mask. Sums that skip NaN
used to pack the numbers together, one at a time. They now put -0 in place of each NaN.

## Reductions along axes

The loop had one iteration for each result. So it read across the source's rows, and ran only on the
owners of the result's blocks: two nodes for a 360 x 720 result.

| option | outcome |
|---|---|
| strips of 32 results, run beside one of the blocks that they read | built. The mean over the first axis of 368 x 360 x 720 went from 1.45 to 10.9 million values a second a node |
| reduce each node's part there, and merge partial results | reasoned only. It moves the least, but an exact partial sum takes 576 bytes, as much as 72 values, and merging needs a second round within one atomic loop |
| gather all partial results in the caller | reasoned only. They may not fit in its memory |

A body's writes and failures depend on what an iteration is, so such a loop is run again in the old
way. What is left is mostly the kernel zeroing pages for fetched blocks, and copying through sockets.

A mean over the last two axes, with 368 results, went from 0.26 to 1.9, and its profile is of waits
and messages. Starting strips in different blocks should overlap their fetches, but measured 1.2
under a higher load, so its worth is unproven. The second option above is the likely cure.

## Increments

In 2^30 scattered `+=`, adding received terms to their sums took 15,004 of 51,000 samples, nearly
all on one load. With the sums in pooled huge pages, and fetched 32 terms ahead, it takes 1,978 of
36,000. The largest cost left is the sender's list for each block, at 5,208.

Three changes were reasoned about and not measured alone: float terms are sorted by counting, a
partly written block takes its old values in runs, and its marks are counted a word at a time.

## Still slow

| case | what the profile shows |
|---|---|
| a stencil as a `forall` | about 20 times the stencil form. The body itself dominates, with its two `%` and no vectors |
| elementwise loops in a step | half the samples are the kernel zeroing fresh pages |
| a stencil of rank 4 | copying short rows in and out of blocks, more than the arithmetic |
| a float group-by | a cache miss and three calls for each `+=` |
| a transpose | fresh pages for the fetched blocks, and socket copies |
