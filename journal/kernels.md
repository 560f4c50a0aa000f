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

Two quicker paths came later, and leave the bits as they were. An extreme whose place is not wanted uses the processor's
own minimum, and searches again only if the answer is zero, subnormal, infinite or NaN. An exact sum whose exponents lie
within 46 of each other is split by four floating-point additions, where the integer window takes 22 operations. We had
avoided floating-point arithmetic because of rounding modes, but within that depth each step is exact in all of them.

In the nightly's statistics, with AVX2, 29% of the dense rows' samples waited for the row's first loads, and a quarter
stored the pairs one member at a time, because g++ makes vectors only of members of one type. Rows now prefetch, pairs are
stored as words, and all columns are taken apart in one pass. An integer sum had one accumulator, and so took a cycle a value.
Together those parts took 1,482, 2,062 and 1,946 samples against 2,768, 1,990 and 3,003, alternately on a busy machine. What
is left is mostly the checksum's own multiplications.

| option | verdict |
|---|---|
| bodies write each member to a column of its own | reasoned only. It would save a tenth more, but every version of a body, and the shipping of iterations, would have to know the columns |
| dense rows for AVX-512 too, which has the 64-bit multiplication that a checksum needs | not built. It adds a version to every loop. We feared for the 5 s that compiling the first program may take, but that later measured 3.2 s |

## Lanes

We suspected spills, or too few vectors in flight. One call of the nightly's column function, with its gathering, takes
these microseconds with AVX2:

| vectors in a pack | 3 | **4** | 5 | 6 | 8 |
|---|---|---|---|---|---|
| one thread | 1.24 | 1.16 | 1.32 | 0.93 | 0.96 |
| 16 threads | 1.89 | 1.89 | 2.11 | 1.88 | 1.82 |

With every core busy the width makes no difference, so the pack stays at four, which wastes least on short batches. The
column phase's other time is in placing calls and in their cache misses.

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

A mean over the last two axes, with 368 results, stayed at 1.7. So the second and third options were built together, for
few results only: partial results merge up the launch's tree, and the caller writes the answers in the same step. On the
loaded machine that gave 155.

We had blamed that case on moving the values, but the mean along the last axis then fell from 155 to 5 in the same way,
with idle processors. Slices take turns on a thread, so their reads of remote blocks looked scattered. They were made
one element to a round trip, thousands of times, before a block was copied. A kernel now says that its iterations are
long. Counting their waits truly gave 13, and counting their reads as dense gave 163.

Strips of 64 results instead of 32 read twice as much at each cache miss. In one pair of runs the mean over the first axis
went from 94 to 124, and that over the second from 158 to 180. An idle machine with AVX2 then gave 108 and 125, which is
no better than before any of this, and 110 for the last axis, which is worse.

Over the first axis, 3,274 samples are now in calling the body, at about 200 ns for a row of 64: each row is a miss, 32 KiB from
the last. Sockets, copies and fresh pages take over 3,000 more, so prefetching alone would not reach the aim.

## Increments

In 2^30 scattered `+=`, adding received terms to their sums took 15,004 of 51,000 samples, nearly
all on one load. With the sums in pooled huge pages, and fetched 32 terms ahead, it takes 1,978 of
36,000. The largest cost left is the sender's list for each block, at 5,208.

Three changes were reasoned about and not measured alone: float terms are sorted by counting, a
partly written block takes its old values in runs, and its marks are counted a word at a time.

## How a reduction along axes is run

| case | how it runs |
|---|---|
| the partial results of all answers take at most 1 MiB, or a quarter of a node's data up to 16 MiB | each block is reduced where it is. *Bundles* of 64 partial results merge on the way to the caller, which writes the answers in the same step |
| more answers, or a user's operator | a *slice* of the answers runs beside one of the blocks that it reads, and takes copies of the others, each once |
| the domain is cyclic, or the ways above fail | one iteration for each answer. If that fails too, a loop over the domain finds the lowest index at which the body does |
| the body writes, or must be serial for another reason | a serial loop over the domain, which keeps a total for each answer that it has begun |

## The speed of exact sums

| call | method | time |
|---|---|---|
| `add` of an array | takes runs of 1,024 values, and sums those within 52 binades of each other as integers in vectors | 0.4 ns a value |
| the same, values spread over 200 binades | one such pass for each 53 binades | 1.2 ns |
| `add` of one value, or a run spread over more than 318 binades | adds to three digits | 3 ns |
| `exact_sum` of 2, 4 and 10 terms | error-free additions into a pair of doubles; `ExactSum` if the pair would lose anything | 6, 10 and 22 ns a sum |

The times are from `./run bench exact` on one core of an AMD EPYC with AVX-512, where a plain inexact
loop takes 0.6 ns a value.
