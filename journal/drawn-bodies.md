# Checking compiled bodies against a serial loop

## The problem

Twenty-two short programs gave wrong numbers under default settings, while every test passed. The random test of the
time (`tests/library/scenarios/random.cpp`) has one body, which interprets a script. That body is never inlined,
vectorised or abandoned, and has no types to mix, so most of those faults lay where it could not go.

## Choices

| question | options | chosen, and why |
|---|---|---|
| where bodies come from | templates composed in C++; source written by a script | source. The optimiser sees what a user would have typed, and a failure prints something that can be pasted |
| the reference | the same lambda on Tarn with `TARN_SERIAL`; the same lambda on other arrays in one process; a second program | a second program, with no Tarn header. The first two share the proxy for an element, the compiler's options and the process's statics, each of which had been at fault. It also runs once for six runs on Tarn |
| undefined behaviour | `-fwrapv`; track types and bounds | tracking. `-fwrapv` changes what the compiler can prove about an index, which is what dense rows rest on |
| vector widths | a variable that the worker reads; defining `vector_level()` in the test's executable | the definition, so the product has no switch for tests. Each run checks through `lanes` that it took effect |
| settings | all 60 combinations; six that rotate | six, as many bodies seemed worth more than many runs of one. `--every` does the rest |
| a `?:` that may not compile | a program for each; `requires` | `requires`: the bare form is used wherever it compiles, and must then be right |

## What went wrong on the way

- `crash()` stored through a null pointer to a plain `int`. At `-O3` the store was removed, and Tarn was blamed.
- Three of the first 72 runs of loops with writes sent their iterations to their data, and no failing loop did. A loop
  is sent only if its first access is a scattered read of a large array. Most bodies now open with one, and each run
  prints how many loops took each path.
- At first eight programs shared five nodes of 32 MiB, and bodies with thread state had up to 260,000 iterations. Once
  such loops ran serially, each read waited for its own round trip, and a run was stopped after nine minutes. Those
  kinds now have small arrays, and the small cluster takes one program at a time.
- The fused multiply-add, when put back, was missed: only 2 of 12 cases showed it. Most stencils stored their result
  in a float or an integer, which hid its last bits. With an array of doubles, and more plain structs than
  `std::complex`, 8 of 12 do.
- So was the narrowing `?:`. The four cases that the tests run had six choices among them, and none set a bare element
  against a narrower number. Each case now has five such statements, and 7 of 8 show it.
- `ivdep` alone, put back, breaks nothing: the wrong code needs the AVX-512 version of a stencil, which g++ 12.2 no
  longer makes. Its patch restores both. That version alone leaves the scratch arrays right.
- A loop that runs serially is right, so it passed. That hid a false alarm, below, which showed only as a slow test. A
  case with no state now fails if it runs serially.

## What it found

On the code before the fixes, it found these faults again without being steered to a seed: globals that look like
pointers, written statics, the rounding mode in `main`, floating-point state across a read, state in `on`, inner steps,
narrow sums, `ivdep` and fused multiplies. These were new:

| fault | how it showed |
|---|---|
| the pager starts its threads from whichever body first fills memory, and that body was made serial for it | long loops on the small cluster took minutes |
| with clang 22, no program that takes a floating-point `min` or `max` linked | it puts a template's constraint into the symbol, and the g++ 12 that builds the library doesn't |

## Other compilers

No run gave a wrong number, so `tarn c++` refuses nothing more. All were on a processor with AVX-512.

| compiler | flags | cases | notes |
|---|---|---|---|
| g++ 12.2 | `-O3`, `-O0` | 380 | |
| g++ 12.2 | `-O3 -flto -march=native`, `-Os`, `-O2 -s` | 76 | stripped, two cases with a constant static ran serially, as the manual says |
| g++ 16.2, from conda-forge | `-O3 -march=native` and `-O2`; for the kinds with state, `-O3` and `-O0` | 68 and 44 | its own linker needs `-Wl,--allow-shlib-undefined`, as it doesn't search Debian's libraries |
| clang 14 | `-O3 -march=native`, `-O2` | 76 | |
| clang 22 | as for g++ 16.2 | 68 and 44 | no loop sent its iterations to their data, though with the others dozens did. Its `flatten` inlines one level only, so the body keeps a frame of its own, which can't be abandoned |
| clang 23.1, with `flatten` on `value_of` too | `-O3 -march=native`, `-O2` | 38 | 228 runs, all right, and 122 loops sent their iterations. g++ 16.2 on 38 others: 222 right, 6 refused, 151 sent |

## Kinds that were added after 0.2.0

Eight kinds follow the faults that a review of 0.2.0 found by hand. With two seeds, each of them was wrong on that release. The reference
calls `fmin` through a pointer, since a plain compiler may swap its operands too. A generator can't reach the names of libraries or of
steps, so those have only their cases.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/checking](../docs/internals/checking.md).

### Drawn bodies

`tests/resident/rows/check.py` draws bodies that compute their indices, and runs them resident
and not. The long tier has 2,000. After changing a pass, run `--bodies 20000 --jobs 16`, which takes an hour. `--plant` requires that it catches each of a list of mistakes in the compiler's passes. Other tests have
`TARN_POLICY=workers` unless they ask otherwise.

`tests/bugs/engine/repeated_partial_writes_under_faults.py` draws repeated loops, and runs them while nodes come and go.
`scattered_loops_resume_after_kills.py` beside it does so for scattered loops.

With `TARN_FILL_MEMORY` set, a node's workers fill each fresh block with a pattern. `tests/support/own-network` sets it.
