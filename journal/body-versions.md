# Compiling a body several times without false attributes

## Problem

A body is compiled as a general version, a dense row, and three forms of a call. Its accesses are inlined user code, so
nothing can be passed to them: each must find out by itself which version it is in, at compile time.

Calls did so through `version()`, which was declared `const` but returned its version once and `kGeneral` afterwards. Traced
values came from two more `const` functions, which jumped out if they were ever really called. It worked, but a compiler
is entitled to move or repeat such calls. Fibers also used `boost::context::detail`.

The dense version's `premise()` and `unknown()` had been counted among the false ones. They were not: both returned true.

## Finding the version

| option | verdict |
|---|---|
| a mode that is really stored in a thread-local, and forwarded | lost after any branch when [dense rows](dense-rows.md) tried it, as the general form's dead calls still seem to overwrite it. Not tried again |
| a mode in each captured handle, set by its copy constructor | reasoned only. Handles must stay trivially copyable to travel |
| **the dense version's way, for all: state a fact that is always true, and ask whether the compiler knows it** | chosen. Nothing is false, and where the compiler knows less the access is general |

The nightly's bodies compile to the same loops. The patch call's unchecked version has 123 instructions against 132, and
its windowed one 258 against 270. A helper that is not inlined no longer calls `version()` at each read. The compiler
allocates 237 MB for the first program, against 235, and takes 3.15 to 3.24 s on an idle machine with AVX2. Letting the three forms of a call share one fact, which takes a read
from seven questions to four, gave 236, and was not kept.

## Values that a trace must not need

A trace is worth making only if the compiler drops its values, and is safe only if we find out when it hasn't.

| option | verdict |
|---|---|
| no trace: every read checked | 5.9 µs a patch against 2.3 to 2.8 and 0.45 for the trace ([visits](visits.md)) |
| give zeros, or clamped reads, and judge afterwards | reasoned only. `while (a(i) < t) ++i` would never end |
| an `asm` that leaves a mark in a section if it survives | reasoned only. The mark must be matched to its function, whose cold part lies elsewhere |
| **an ordinary load, from a page that can't be read** | chosen. The compiler may drop, move or repeat it, and any that runs ends the trace. It costs one signal for each call site, thread and loop |

Each place needs an address of its own as far as the compiler knows, or it would take `a(i) == a(j)` for true. The handler
doesn't jump, but points the thread at the way out and returns, because the kernel resets the rounding mode for a handler.

## Fibers

Boost's public fibers don't say where a suspended stack ends, which copying it needs, and `swapcontext` makes a system
call. The switch is now our own 20 instructions. Its AArch64 form assembles, but has not been run.

## The three forms of a call

Each body of `on` is also compiled in three versions that can read only the block that the call names. A call that
strays from it starts again in the general version, and a call site that strays often stops trying.

| version | used for |
|---|---|
| *traced*: notes whether its reads stay in the block, without making them | a body with no effects, whose reads don't depend on one another's values. The compiler decides both, by what it can remove |
| *unchecked*: plain loads, vectorised | such a call, once its trace has stayed in the block |
| *windowed*: one comparison for each read | any other body without destructors |
