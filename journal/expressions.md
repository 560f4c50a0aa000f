# Keeping a body's arithmetic to its serial value

## Problem

Small programs gave other numbers than the same C++ in a serial loop, with no error. `i > 0 ? a(i - 1) : 0` cut a
double to an int, 1,000 ones in a `uint8` summed to 232, a two-element scratch array came out wrong once vectorised,
and a stencil's bits depended on whether the machine had AVX-512.

## An element is a class

`a(i)` can't be a `T&`, because `+=` must be told from `=`. In `c ? a(i) : 0`, the language first tries to convert each
operand to the other's type, and only if neither converts does it use the rules for numbers.

| option | verdict |
|---|---|
| forbid narrowing conversions, so that the rules for numbers apply | reasoned only. `float x = a(i)` is the same conversion, and a template conversion is invisible to built-in operators and makes `std::sqrt(a(i))` ambiguous |
| a deleted constructor from the narrower type, so that both convert | refused by g++, but clang 14 overlooks it and still gave the wrong number |
| **the same constructor, with a `static_assert` in its body** | chosen. Only the pairs of types that were wrong stop compiling. The message is the compiler's own, so the manual quotes it |

`std::pow(float, int)` is a template that takes no class, so an element fell to `pow(float, float)`, and a complex
number's exponent to `int`. A qualified call sees only `std`, so the overloads are declared there. The standard does not
allow that, but the other way was to specialise libstdc++'s private traits, whose names change between versions.

`float += double` rounded the increment first, which turns `1e8F - (1e8 - 0.1)` into 0. A body now adds up to three floats
whose sum is the double. `int += -0.5` truncates after each addition, so it has no answer that is free of order, and is
refused.

## The vectoriser

`#pragma GCC ivdep` spoke for the whole body, scratch arrays included. Stencils now take their output as a `restrict`
parameter, and dense rows let the compiler test for overlap. The same seven trial loops vectorise as before.

g++ 12.2 makes `vfmaddsub` despite `-ffp-contract=off`. We found no option that stops just that pattern, and AVX-512
can't be had without the instruction.

| option | verdict |
|---|---|
| search the compiled kernel for the instruction | reasoned only. It rests on reading machine code, and on knowing where a function ends |
| with that compiler, no vectoriser on a target that can fuse | ef58ff0. Every stencil paid, as below, for a fault that few meet |
| **assembler macros for the twelve instructions, which set a flag of the function's own** | chosen. A function whose flag is set hands over to its AVX2 version. The macros are defined inside the function, so link-time optimisation can't part them from it |

Millions of updates in a second of one core's processor time, on a tile in cache, in three alternated runs:

| stencil | `ivdep`, AVX-512 | `ivdep`, AVX2 | `restrict`, AVX2 |
|---|---|---|---|
| 5 points, double | 5,786 to 6,711 | 4,782 to 4,829 | 4,675 to 4,823 |
| 5 points, float | 12,545 to 13,567 | 9,620 to 9,960 | 9,213 to 9,459 |
| radius 2 | 3,288 to 3,313 | 2,122 to 2,143 | 2,464 to 2,494 |
| 9 points | 3,356 to 3,387 | 2,262 to 2,278 | 2,233 to 2,286 |

So the pragma was worth little, and the narrower vectors cost a quarter to a third. The large cases of `./run bench kernels`,
on 3 nodes of a busy machine, in three alternated runs:

| case | before | after |
|---|---|---|
| `float32` | 3,614, 3,935, 3,859 | 3,177, 4,069, 3,857 |
| `radius2` | 2,020, 2,155, 2,198 | 1,758, 1,935, 1,902 |
| `diagonals` | 1,925, 2,028, 1,946 | 1,453, 1,488, 1,558 |
| `forall-fixed` | 288, 319, 261 | 266, 317, 301 |
| `map` | 837, 1,186, 1,134 | 935, 1,011, 995 |
| `chains` | 4.4, 5.8, 4.4 | 4.3, 6.1, 6.1 |

With AVX-512 back, the nightly's kernel took 7,059, 7,243 and 7,496 samples against 7,962, 8,930 and 8,898 with AVX2, alternately
on 4 nodes of a busy machine.

## Functions of constants

g++ folds a mathematical function of constants with correct rounding, which the C library may miss by one bit, and it
turns `pow(x, 2)` into `x * x`, which differed from the library for 807 of a million arguments. What is constant depends
on inlining and unrolling, so a body's dense and general versions could differ, and with them the layouts.

| option | verdict |
|---|---|
| `-frounding-math` | stops the folding, but not the change to `pow`. And with it g++ 12.2 compiles `float t[] = {0.001914, 0.630539}` to -8.02e15 and 0.872 |
| `-fno-builtin-exp` and so on | reasoned only. `std::exp(float)` names the built-in function itself, `constexpr double pi = std::acos(-1.0)` would stop compiling, and `x / std::log(2.0)` would call the library every time |
| **an inline definition of each function, which calls the library under another name** | chosen. Literals are folded before inlining, so alike in all versions, and nothing else is. `pow` tests for the two exponents at run time |

The price is that the compiler no longer knows that `exp` changes only `errno`, so such a body doesn't run densely, and that it doesn't
merge `sin` and `cos`. These are ms for a `forall` over 4 million doubles on 3 nodes of a busy machine, in three alternated runs:

| body | a653020 | now |
|---|---|---|
| `exp(v)` | 12.3, 12.7, 6.8 | 20.9, 16.6, 19.0 |
| `sin(v) * cos(v)` | 28.3, 29.3, 19.5 | 32.0, 32.7, 34.2 |
| `pow(v, 2) / log(2.0)` | 2.8, 3.1, 1.9 | 2.9, 2.9, 3.0 |

We also suspected the merging of `sin` and `cos` into `sincos`, but the library gave the same bits for 20 million arguments.

## Variadic functions

An element that is passed through `...` arrives as an address. Only `-Wconditionally-supported` sees it, and that also
objects to the cast that every use of `dlsym` needs. So it is an error, and `tarn c++` compiles again without it if no
message named an element. Returning elements by reference would have let a deleted constructor refuse the call, but
`auto&& t = a(i)` would then dangle.

## What is left

- A user's own overloads may choose differently for a class than for a number, as `std::pow` did.
- A product or quotient of two complex constants is still folded with one rounding, and arithmetic on constants is folded
  to nearest in any rounding mode. clang folds functions too, and takes no definition of a built-in one.
