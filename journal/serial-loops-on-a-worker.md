# A serial loop runs on a worker, unless it needs the program

## The problem

A body that [runs in the program](serial-loops.md) can be neither undone nor run again. So a loop that Tarn had made serial
[lost promises](bugs/serial-loop-was-not-whole.md) that it had as a parallel one.

## Options

The first three were reasoned about, and not built.

| option | verdict |
|---|---|
| copy the variables before the loop, and put them back | a comparison can't tell the body's writes from another thread's. Nor does it see `main`'s stack, an open file or `rand`, so a second run could be silently wrong |
| try the loop in a forked copy first | the copy lacks the program's threads and its connection, and repeats what the body does to files |
| try it on a worker, and then always run it again in the program | it covers failures, but not conflicts, and every serial loop runs twice |
| **keep a worker's run if nothing in it needed the program** | chosen. Segments did that already, so this is a loop of one segment |

Release 0.3.0 also ran serial loops on a worker, but had no other place for them, and so imitated ever more of the program. Now every doubt sends the loop to the program:

- anything that a parallel loop is refused for, and any use of a file, a socket or a thread of the body's own;
- state that can't be brought back, as for segments;
- a call out of the program's own modules, unless the function is [known to be alike everywhere](bugs/deputy-differed-from-its-program.md);
- a lock, a signal or a wait, if the program has started threads;
- an iteration that overruns, a fault at an address that the program has, or an overflow of a smaller stack than the program's;
- another thread that could see some of the changes without the rest;
- a change by another thread to a word that the loop has changed.

## What stays open

- A loop in the program that fails keeps its changes to variables, and so [throws another type](bugs/retry-counted-twice.md) (`engine/failure_in_the_program_keeps_variables`). It also still fails if it loses its locks and meets a
  conflict. In general no design can mend that, as the body may have read a pipe. A body that only calls `gmtime` or an unlisted function
  is [first tried on a worker](bugs/gmtime-kept-a-failed-loops-variables.md), but not once it has succeeded: each try costs new workers.
  A trial program put its own static data back after such a failure. Its counter then read 0 beside a file of eight records. After a body that closed the file before it threw, it died of a double free.
- After `OutcomeUnknown` the changes stay, and `settle` throws that type if the loop was not applied.
- A crash in the program runs no destructor, so a mutex that the body held stays locked. A crash on another thread, or in an OpenMP region, still ends the program.
- On a worker, a body sees atomic variables as they were at the loop's call, as a parallel one does. Other threads see its changes only at the end.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md).

### Serial loops

That worker is only the program's *deputy*. If a body needs more than it has (`process_state/ambient/deputy.cpp` and
`caller/loops/serial_verdict.cpp`), the caller runs the loop itself, then and from then on (`caller/library/local_loop.cpp`).

Such a body has effects on the program, so it must run only once. Outside a step, the caller therefore locks every open
array first. It keeps the body's writes as one operation of the step, so a replay sends them again without running the
body. A crash jumps back to the loop's call (`crash_guard.cpp`).

### What a program sees of them

These add to [reference/bodies](../docs/reference/bodies.md).

- From a worker, the program gets a loop's changes to variables only if the loop returns, or throws `OutcomeUnknown` or
  `VariablesChanged`. A pointer that the body keeps to an argument leads to the caller's own.
- Iterations often share only scratch space. So a loop of over 2,048 iterations is first tried on one thread of each node, and the
  result is kept if it can be verified to be the serial one.
- A loop that initialises a `static` constant is serial if the initialiser has side effects. That doesn't count as a change for
  `VariablesChanged`, unless a lone `on` did it. `VariablesChanged` is a `std::runtime_error`, and `settle` throws it only in the
  same program.
- Loops in the program run one at a time, and wait for other threads' exclusive steps. A stuck body gives up its locks and its
  turn, and a loop goes ahead of a stuck step. For a step, the 30 idle seconds and 10 busy minutes are those without a use of the
  cluster (`caller/library/own_locks.cpp`). Other threads' reads also wait if the loop's step has written the array.
- In such a loop, a failed array access in an OpenMP region is skipped or reads 0, and the loop fails after that iteration.
