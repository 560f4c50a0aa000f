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
A stencil does it in a pass of its own over what it stores, so that the sweeps in between pay nothing.

**What is left.** A body can still see the sign by printing a NaN, by reading its bits, or in Fortran. The reference calls that unspecified.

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
