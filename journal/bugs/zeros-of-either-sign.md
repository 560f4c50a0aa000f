# fmin of two zeros had either sign

**Showed** in the first half of `bodies/signs_by_version`.

**Cause.** g++ swaps the operands of `fmin` and `fmax` as it likes in each version of a body, and on x86-64 they give the second of two zeros.

**Fix.** They are called under a name that the compiler does not know, as the other mathematical functions are.

**Test.** `bodies/least_of_two_zeros`. **Cost.** None: they were calls already.

**The rest** was which of two NaNs `+` and `*` give, the case's second half. Neither C++ nor IEEE 754 says, and plain builds differ too. A
plain loop of `0.3 * a[k] + 0.7 * b[k]` over 1,003 pairs of a positive and a negative NaN gave, with g++ 12.2:

| options | `-O0` | `-O1`, `-O2` | `-O3` | `-O3 -mavx2` |
|---|---|---|---|---|
| negative results | 1,003 | 0 | 1 | 1,003 |

Tarn's answer should still not depend on the layout. The second attempt [became the fix](../one-nan.md) after all.

| attempt | why not |
|---|---|
| one version of each body, as under `-fopenmp-simd` | tried, and the case passes. But no loop is dense then, and it is no cure: the plain `-O3` loop above is one version, and its tail differs from the rest |
| make every stored NaN the same | tried by hand in the case's bodies. The sum is then alike in every element. But on x86-64 `0.0 / 0` is negative and `NAN` positive, so either choice changes bits that are right today: a copy of 100,000 of the first got them all wrong |
| fix the operands' order | g++ has no such option |
| rewrite the compiler's assembly, so that each `+` and `*` is done in both orders and the results' bits are joined by `or`. That changes nothing but the sum of two unlike NaNs. It needs `-ffixed-xmm15` | tried as a filter between g++ and the assembler, and **the case passes**. 600 sweeps of five points over 1000 x 1000 took 0.55 to 0.71 s for 0.42 to 0.58 s, in six runs each on a busy machine. To ship it, every program's build would need that filter, through CMake too. It covered neither masked AVX-512, `-flto`, `-masm=intel`, clang nor other processors, and a slip in it would change ordinary numbers. We judged that risk worse than the bug |

A body that reads such a NaN's bytes through a union saw either sign (`bodies/bytes_of_a_nan_by_layout`), until the
[compiler plugins](../one-nan.md#compiler-plugins).
