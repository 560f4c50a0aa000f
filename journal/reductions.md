# A reduction's rows in vectors

## Problem

By `-fopt-info-vec`, the [dense row](dense-rows.md) of the nightly run's statistics of its field was not vectorised. A result is stored
as words that may alias anything, so g++ loaded the body's captures again after each. With a constant for the capture, it was vectorised.

## Options

Seconds of user time in bodies' threads, by `perf record -e cpu-clock:u`, for 100 calls of the nightly's `summarise` on a field of
32 x 256 x 640. There were three nodes of one thread, on a busy AMD EPYC with AVX-512. The options took turns, three times.

| option | the row loop | everything else | all |
|---|---|---|---|
| as it was | 2.00, 1.36, 1.69 | 1.07, 0.83, 1.01 | 3.07, 2.19, 2.71 |
| the state is `__restrict`, with the vectoriser off | 1.21, 1.02, 1.02 | 1.20, 1.01, 1.09 | 2.41, 2.03, 2.11 |
| **the same in AVX2** | 0.98, 0.80, 0.94 | 0.98, 0.93, 0.98 | 1.95, 1.74, 1.92 |
| **in AVX-512** | 0.30, 0.32, 0.32 | 0.86, 0.95, 0.92 | 1.16, 1.28, 1.24 |
| that, with the old columns | 0.26, 0.30, 0.31 | 0.91, 0.99, 0.97 | 1.17, 1.29, 1.28 |

A tuple's parts are sorted into columns before they are folded. The new columns start at a cache line, and a sum of 64-bit integers is
added up in that pass and has none. That gains about 0.05 s, which is near the noise.

AVX2 gains little over scalars here, because the body has three 64-bit multiplications and AVX2 makes each of three.

## What AVX-512 changes

It converts a negative number to an unsigned integer as all ones, where the other versions wrap. C++ leaves that undefined, but a checksum
may well do it, and its answer would have followed the layout. The assembler already looked for fused multiplications, and now looks for these
conversions too. That also mends stencils (`bodies/negative_number_made_unsigned`).

## Not built

These were only reasoned about.

| option | why not |
|---|---|
| folding in the row loop itself | A row can be left at any iteration, so its sums would have to be stored at each exit, and g++ 12 vectorises no minimum of doubles. It could save the pass that makes columns, an eighth of the time |
| AVX-512 for a `forall` | Its marks are bytes, so a vector would take 64 iterations, and a row without its margins has fewer |

About half of what is left is the runtime's own work for each row of 64 iterations, and for each piece of 2,048.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md) and [internals/exchange](../docs/internals/exchange.md).

### Reductions along axes

If the results are few, each block is reduced where it is, and the partial results merge on their way to the caller. If
they are many, or the operator is the user's own, each part of the results is computed beside one of its blocks, with
copies of the others.

### The way of a record

A reduction with the user's own operator must see its values in order. So each value goes to the worker that gathers its
chunk of 2,048 iterations, which folds the chunk once it is complete.

### Exact sums

For speed, it takes an array in runs of 1,024 values, and adds those of similar size as integers in vectors.
