# One NaN

**Problem.** The versions of a body are compiled apart, and g++ orders the operands of `+` and `*` as it likes in each. Of two NaNs, x86-64 gives
the first. So a NaN's sign followed the block shape (`bodies/signs_by_version`), and `copysign` made ordinary numbers of that
(`bodies/sign_of_a_nan_by_layout`).

| option | what came of it |
|---|---|
| one version of each body, a fixed order of operands, or a filter on the assembly | [none will do](bugs/zeros-of-either-sign.md) |
| make every stored NaN the same | the second case still fails, as it stores no NaN |
| do that to results too, and have `copysign` and `signbit` take any NaN as positive | chosen. Both cases pass |

We had turned this down because a copy loses its NaN's bits. But C++ promises nothing about those of a computed NaN, and Tarn promises one answer.
At first a stencil did it in a pass of its own over what it stores, so that the sweeps in between paid nothing.

## A body that looks for itself

A body could still print a NaN or read its bits (`bodies/bits_of_a_nan_by_layout`, `bodies/nan_shows_no_sign`). The options but the last were only reasoned.

| option | verdict |
|---|---|
| a plugin for g++ that makes NaNs the same wherever a number becomes bytes | the only whole cure short of rewriting the assembly. It must be built for each user's compiler, and does nothing for clang |
| fail the loop, or run it serially, when a body reads a NaN's bits | a checksum of a masked field is right today, and would stop or crawl |
| give every NaN the bits of `NAN` in `bit_cast` and `memcpy` | small negative integers kept in doubles are NaNs, and would silently change |
| do that only for `-NAN`, which is the other NaN that arithmetic makes, and only in bodies | chosen |

Printing goes through the C library's hook for conversions, which streams and `to_string` reach too. A million calls of `snprintf("%d x %g")` took 345 ms with it
and 285 ms without, in one run. libquadmath needs the same hooks, and keeps them. A checksum of 8 million doubles by `bit_cast` took 4.6 to 5.1 ms, and 5.9 to 6.9 ms
before: the best of 60, in three runs each that took turns on a busy machine. So no cost shows above the noise.

## Compiler plugins

No header can see a read through a pointer or a union (`bodies/bytes_of_a_nan_by_layout`). So we built the plugin after all, and one for clang.
Their rule is that arithmetic gives the standard NaN, as on RISC-V. A copy keeps its bits, so integers kept in doubles are safe. The comparison and
blend go only where a computed number is stored, passed, returned or taken as bytes. They change nothing but a NaN, so a slip can't harm ordinary numbers.

| option | verdict |
|---|---|
| use only the general version if a body reads bytes | reasoned only. A stencil has no such version, and the tail of one vectorised loop differs from the rest |
| use it wherever unlike NaNs can meet | reasoned only. Negation makes an unlike NaN, and raises no flag |
| g++: guard every store that outlives the function | right, but the nightly's widest sweep got 18 guards, and 1,105 instructions for 1,074 |
| g++: the same, but leave a stencil's tiles alone unless the sweep may look at one | chosen. The nightly's sweeps, dense rows and lanes have as many instructions as before. A lookup or a call gains 3 to 7 |
| g++: take any load of a floating-point number for one of a tile | a masked stencil that captures a weight got 17 guards. Now a member, or a number of another type, is no tile, and it has none |
| g++: count a change of precision as arithmetic | `main` lost a NaN's sign in `float narrow = x`. It is a copy now, as it is alike in all versions |
| clang: guard before optimising, and afterwards move the guards to where bits are seen | chosen. It guards a stencil's stores too, which was not timed |

The pass for g++ runs after vectorising, so two earlier simplifications had to go. `x * 1` became a copy, which `-fsignaling-nans` prevents.
`-masked`, for `masked = land ? NAN : x`, became the constant `-NAN` over land, so a first pass turns constant NaNs into loads. That doesn't reach the
NaNs in a static constant table, though three bodies that negate one were alike in three layouts. The tests are `bodies/computed_nan_is_standard` and `bodies/computed_nan_with_clang`.

With no plugin the bug stayed (`engine/nans_sign_differs_without_a_plugin`). One version of each body [was tried](bugs/zeros-of-either-sign.md), and is no cure.
So such compilers are refused, and the second set of rules, by which every stored or returned NaN was replaced, is gone. We had held back because that stops programs that never look at a NaN's bytes,
but all of Debian 12's compilers have a plugin, and any other g++ can build its own. The refusal is an `.error` for the assembler. An `#error` would also stop clangd, which defines no macro to tell it by.

g++ loads only a plugin that defines `plugin_is_GPL_compatible`, so `src/compiler_plugin/gcc` needs such a licence if it is distributed.

## Cost

Seconds of user time, from `perf record -e cpu-clock:u`, on three nodes of one thread on a busy AMD EPYC. Each is the range of three runs, which
took turns with 0.3.0's. The new figures include the [pack of one size](bugs/lanes-had-several-types.md). The small loops run 100 times in one
step, over 2,048² doubles.

| | bodies, 0.3.0 | bodies, new | all processes, 0.3.0 | all processes, new |
|---|---|---|---|---|
| the nightly run, 512 x 640 | 1.25–1.41 | 1.29–1.40 | 2.44–2.87 | 2.60–2.73 |
| the same, held to AVX2 | 1.53–1.58 | 1.32–1.39 | 2.83–3.09 | 2.76–2.96 |
| `b = 2.5 * a + 1` | 0.36–0.42 | 0.40–0.45 | 0.95–1.23 | 1.04–1.29 |
| a stencil of four points, one sweep | 0.06–0.09 | 0.09–0.13 | 1.02–1.06 | 1.09–1.14 |
| the same, ten sweeps | 0.89–0.94 | 0.88–1.36 | 2.07–2.28 | 2.08–2.89 |

By `-fopt-info-vec`, no file has fewer vectorised loops. The nightly's `cycle.cpp` has 39, from 34, and `bench/kernels` has 318, from 277.

## Sweeps without guards

Keeping copied NaNs (5baf06f0) ended the runtime's pass that the next section describes, and put a guard on every store of every sweep again. The waves alone, on one
node's share of the medium field, then took 0.525 ns an update for 0.451 without the plugin, and 0.549 for 0.485 with AVX2. Those are the best of seven on a busy EPYC of family 26.

| option | verdict |
|---|---|
| look for NaNs as a tile is loaded, test `FE_INVALID` after it, and else sweep it again with guards | reasoned only. It is wrong: a captured NaN spreads without raising the flag. It also needs each kernel twice, and does nothing for a field with NaNs over land |
| test three rows' results with two comparisons, and leave for a guarded loop at the first NaN | built. g++ ran out of registers with two loops: 0.78 ns for 0.60 without the plugin, so no better than the guards |
| **let the plugin check that no sweep can tell NaNs apart, and mend only the last** | chosen: 0.69 and 0.57 in two series, for 0.69 and 0.58 without the plugin. With AVX2, 0.83 and 0.73 for 0.78 and 0.72 |

The sweeper marks each vector that it loads, and each result. The guards go if every result is computed, and no marked load reaches a place where its bits are seen. The same
search that places guards decides that, so it errs the same way. A body that copies a neighbour, as in `land ? u(0, 0) : ...`, keeps them. So does one that is swept by rows, or
compiled by clang. Mending costs 1.4% of the kernel's time at a depth of 20. `UnguardedSweeps` draws fields with all kinds of NaN, and compares the bits with a sweep by rows.

## Winning it back

A stencil's pass of its own is gone. The runtime does the same as it copies a tile out to its block, where it waits for memory anyway, and
now in the widest vectors. Elements at a fixed edge are then copied again as they are, since no body has stored them.

A `forall` pays a comparison and a blend for each vector, which is the least that AVX2 allows. With both forms in one program, they made
the row loop of `b = 2.5 * a + 1` take 1.24 to 1.30 times as long, and that is about half of the loop's time. It was won back elsewhere:

| change | the row loop's time, against the form without it in the same run |
|---|---|
| prefetching the rows that are written, as those that are read are | 0.66, 0.89, 0.91 |
| storing the row's `Span` by members. A copy through the stack waited for the last row's stores | 0.79, 0.92, 1.00 |

`run_rows` no longer copies a `Row` that it won't use, for the same reason. That was not timed by itself.

Milliseconds of user time in bodies' threads, measured as above, in turn, on 32 x 256 x 768 doubles:

| | without one NaN | with it, at first | now |
|---|---|---|---|
| 60 stencils of four points, one sweep each | 293, 273, 277, 305 | 306, 287, 323, 354 | 250, 246, 271, 306 |
| 120 times `b = 2.5 * a + 1` | 1,164, 1,112, 1,212 | 1,214, 1,045, 1,314 | 939, 927, 1,084 |
