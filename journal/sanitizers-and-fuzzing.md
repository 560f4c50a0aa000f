# Sanitizers and fuzzing

## A passing test proves nothing here

Tarn replaces a worker that dies and runs its pieces elsewhere, so a sanitizer can end one while every test
passes. Every process therefore writes its reports to one folder, and `./run sanitize` fails unless that
stays empty. A worker has no environment and can write only its own folder, so the options are linked in, and
a build with sanitizers lets workers write that one folder too.

g++ has a separate runtime for undefined behaviour, which reset that path when it started. We had taken an empty
folder for a clean run until a unit test failed with its report on standard error.

## Fibers under ThreadSanitizer

It keeps its own call stack, which a copied or abandoned fiber leaves unbalanced.

| option | verdict |
|---|---|
| its fiber interface | Reasoned only. Each fiber is a thread to it, of which it allows 8,128, and a worker suspends far more iterations than that |
| no call stack for the code that runs on fibers | Chosen. Accesses are still checked. A report has only the innermost function there, with what was inlined into it |

Its `sigaction` also blocks all signals in a handler, and ours never returns, so that build calls glibc's.

## Bodies that write statics

ThreadSanitizer failed CI now and then, with every test passing. Some tests' bodies write a static on purpose, and seven such statics were
suppressed by name. Others were not. They were seldom reported, probably because the worker is replaced while the sanitizer still looks up names.

These are the workers that reported in three runs of the scenarios `ScratchSpace`, of 40 s each, with no suppression and `symbolize=0`.

| option | reports | |
|---|---|---|
| none | 10 | The sanitizer records a write before it faults |
| try each write first (`cmake/trial_writes.cpp`) | 1 | We had thought this enough. But a page that also holds `std::cout` is open at times, and then the write happens |
| also start the program's variables on a page of their own | 0 | Chosen. The suppressions are gone, so a true race on those statics now shows |

A longer list of names would have failed again with the next such test.

## What they found

- **A crash in correct programs with several threads a node.** A block was published in two tables, and a
  call that found it in the first could read a null address from the second. It failed the first program under
  ThreadSanitizer. Each thread now has tables of its own.
- **A wrong maximum, from the compiler.** `nanmax` in a tuple of reducers gave 6.7e-310. We first suspected a
  race, but it repeated on one thread. The optimised tree was right and the machine code was not: after the
  backward loop in `Lattice::at`, g++ 12 dropped stores to a variable that reused the stack slot. `-fno-dse`,
  `-fno-ivopts` and `-fstack-reuse=none` each hid it. We saw it only with the sanitizer's options, but nothing
  in it is particular to them, so that loop is now unrolled.
- **Signed overflow** inside the AVX-512 intrinsic that added an exact sum's lanes, which wrap by design.

## Fuzzing

One set of targets has two drivers: seeded mutation in the suite, and libFuzzer in `./run fuzz`. Targets fix up
checksums, or mutation would never get past them. A sampler fills any type that has a wire form, so a new field
needs no new seed. Each seeded test also requires that most seeds are accepted, and that mutation gives both
outcomes, which keeps a target from rotting into one that rejects everything.

Within 20 seconds libFuzzer found that toml++ 3.3 reaches `__builtin_unreachable` on a letter such as é outside
quotes. The seeded tests, which change numbers, never had. They in turn found what libFuzzer could not, as it
builds with clang: g++ 12 freed a vector twice when a nested initialiser threw, on Zarr metadata with no `chunks`.

Requests go to whole simulated nodes. Messages between nodes, and between one program's workers, are only decoded,
apart from lists of writes. Their senders hold the node key or run the same executable, and a well-formed lie from
one can break an invariant by design.

## What has been run

On an overloaded machine, so in parts. Neither sanitizer has run the whole suite on one commit.

| | commit | tests |
|---|---|---|
| thread | 0a3a385 | about 570, with no report: the unit, command, file, network and node tests, and most library and stencil scenarios |
| address and undefined | 68b885e | 208, with no report: the network, storage and workspace tests, the tiny nightly run, and some library scenarios |
| libFuzzer | 11853cf | each of 13 targets for 90 s, after up to 120 s on earlier code |
