# What a body still sees otherwise than a plain loop

Each has a case in `tests/bugs/bodies` that is expected to fail.

| what | case | why it stays |
|---|---|---|
| Assembly that only a pointer leads to, with no unwind tables and no function's symbol | `nameless_assembly_sees_its_worker` | Its bytes can't be told from a table's, and a trap in a table makes right bodies wrong. [The rest is trapped](bugs/some-assembly-was-not-trapped.md) |
| Overloads and `std::is_same` see an element's proxy | `overload_sees_an_elements_proxy` | `a(i) = x` needs a class, and C++ deduces that class. [Three attempts failed](bugs/generic-code-saw-a-proxy.md). A plain loop over the array sees the same |
| `FE_INEXACT` is raised after any parallel loop | `loop_of_integers_leaves_inexact_clear` | [Two attempts failed](bugs/parallel-loop-raises-inexact.md): the runtime and dropped lanes raise it on the same threads |
| A library rots with no change of its times | `rotten_library_gives_a_wrong_sine` | [Private copies of every page were tried](bugs/code-could-be-read-again-unchecked.md), and passed a small node's memory. No check can be sound either: the page may be wrong only while the body reads it, and the checker lies in such a library too. The same holds for code beyond the limit on locked memory |
| A serial loop in the program crashes on another thread, or with a mutex held | `crash_of_a_serial_body_spreads` | See below |
| A serial loop goes ahead of a step that is only slow, and fails | `serial_loop_overtakes_a_slow_step` | [A slow step and one that waits for the loop look the same for any length of time](serial-loops.md#threads-that-wait-for-each-other). Nothing is written, and the error says why |

## Why a crash can't be contained further

A crashed thread can't go on, and others may wait for it in `join`, at a barrier, or on a lock that it holds. To fail the loop, the calling thread would have to jump out of the body
while the remaining threads still use its stack. A worker does that, and is then replaced. The program can't be, so it ends, as a plain one would, with nothing written.

A mutex that a crashed body holds guards data that is half changed. To unlock it would show other threads that data as whole, and so turn a hang into a wrong answer.

## Not tried

Fortran sees the flags that a parallel loop raised, even those that a body cleared again, and g++ lets `sizeof a(i)` pass in a constant expression. Machines' `libm` are compared by version, code and samples only.
