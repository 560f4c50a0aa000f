# The state of a body's thread and process

## Problem

Six small programs gave other numbers than a plain loop, with no error. An abandoned iteration kept half of its changes to
a `thread_local` table. A shipped `on` lost those variables, `errno` and the rounding mode. A helper thread wrote into a
stack that had been moved aside. What `main` had set stayed behind, and `rand()` made a step save other values than it
had summed.

## Writes to `thread_local` variables

Each suspended iteration used to get a set of its own. That makes scratch space work, and makes a counter or a generator
silently wrong. The question was whether the two can be told apart.

| option | verdict |
|---|---|
| see whether an iteration reads before it writes | reasoned only. It needs a trap for each access, and `vector::assign` reads the old capacity, so it would still reject the commonest scratch space |
| run each iteration twice, from a new and from a used state | reasoned only. Twice the cost, and it misses a flag that one iteration sets and a distant one reads |
| run stretches from a guessed state, and again from the state that the one before left | reasoned only. Sound, but heap addresses seemed to keep states from ever comparing equal. That was a [wrong guess](scratch-space.md) |
| stay parallel if each iteration puts back what it found | reasoned only. It helps few bodies, and needs a comparison and a copy for each iteration |
| **any write makes the loop serial** | chosen. The cure is a local variable, which costs nothing |

The price is real: a body with scratch space went from 0.5–0.7 ns an iteration on six threads to 5.7–6.2 ns on one, until
[segments](scratch-space.md) gave it a thread on each node.

Comparing the variables only where an iteration moves looked enough at first. It is not: one iteration may leave a value that
the next uses, clears, and is then abandoned. Comparing after every iteration would have cost each loop of a program with
any `thread_local` its vectorised form. Write-protection costs nothing, once the linker has been made to give those
variables whole pages. A library's can't be given any, and are compared, at about 3 ns an iteration.

What a serial loop leaves goes back to the caller. Otherwise two loops that draw from one `thread_local` generator would
get the same numbers. A map's nodes point back at the variable, whose address differs on each thread, so such a loop
fails instead.

## Floating-point modes

Reading MXCSR takes 5.3 ns on an EPYC, and an abandoned read would need it twice. So `<cfenv>` is interposed, and
the register is read only in a program whose code holds the bytes of `ldmxcsr`. A false match costs only that time.

The runtime runs under the caller's modes too, since exact sums already ignore them and `tarn::lanes` computes outside
fibers. Traps therefore stay behind.

## The environment

Sending it would give the right answer, but would put a user's tokens in the memory of every shared node. Only hashes of
the names travel, so that a body can be told that a variable is unset, as most that libraries ask for are. The time
zone travels as its file, because a node without `tzdata` silently uses UTC.

## `rand()`

A serial loop could give its numbers, if the state went both ways. But that would make the commonest way to perturb a field run on one
thread, and can't help `random_device`. It is refused, and `tarn::Random` is offered.

## What went wrong

A call was first taken for the body's unless it came straight from `libtarn.so`. But the pager starts its threads through
libstdc++, on whichever fiber first needs them, so plain loops became serial once memory filled. The drawn bodies found it.
The stack is now walked to the nearest frame that is Tarn's or the program's.

A `static` whose initialiser called `getenv` was refused, but its wrong value had already gone back to the caller, which
then agreed with the loop.

## Threads, under load and under ThreadSanitizer

| what showed | cause | now |
|---|---|---|
| A loop failed at index 220, whose body starts no thread | A started thread left its refusal in one variable for the whole worker, and any body's thread could take it | It is left with the thread that started it |
| "killed for having more than 328 threads" | A thread that crashed paused for ever, and hundreds may crash before the lowest failure is known | It exits, behind the C library's back, so that its stack stays |
| A race between a thread's write to a local and the copy of a suspended stack | The launch is given up for a serial one, but the thread goes on, and the stack is used again | The worker starts no other fiber, and is replaced |

The first cure for the last was to wait half a second for the threads, which is no cure for one that takes longer. These were considered:

| option | verdict |
|---|---|
| wait in place for the value, as a serial loop does | It covers reads. But a fiber is also dropped at a crash, a write to a static, an initialiser and a fault elsewhere |
| move to a fresh stack | Other launches' suspended iterations hold addresses in the old one. And the thread could still write a static during the serial run |
| **give up the worker** | Chosen. A loop that becomes serial replaces its workers anyway, so it costs nothing new, and there is one hook, where every fiber stops |

## Mutable members

A capture with a `mutable` cache is shared by a worker's threads and copied for some rows, so it could give other numbers than a serial loop.
No constant expression that we tried tells such a type from another under g++ 12: not a copy of a union that holds it, nor `__builtin_memcmp`.
`__builtin_constant_p` tells, but only when optimising. Comparing a body's bytes after a launch would miss the rows' copies. But both compilers
must put a constant of such a type in writable memory, at any level. So each type that travels has one, and its address is checked before `main`.

## How the rarer uses are noticed

| state | how |
|---|---|
| `signgam`, `optind`, `opterr`, `optopt` | if the program's own code names one, the executable holds it, and it travels as a global |
| `errno`, descriptors | only the calls of the executable and the libraries that travel are redirected. So are their tables of pointers to functions that take a descriptor. A descriptor counts as the body's only if it, or a thread of its own, was seen to make it. `syscall` is passed to the function of that name, or is on a list of harmless ones, or is refused |
| Fortran's units | the statements are redirected in the caller too, which lists those that it has open. Workers reserve the numbers that `newunit` gave it. A body's `open` has the loop run in the caller |
| a disk that fails a body's file | failed and short writes are noted, and so is a stream's error flag before it is cleared. The launch is given up, and the node passed over |
| the standard input | a worker's is empty, so its end-of-file flag is looked at when a fiber stops |
| modes set without a call, as by `_MM_SET_FLUSH_ZERO_MODE` | if the program's code holds that instruction, the register is read before an iteration moves, and after each that is not dense |
| exception flags that are read without a call | if the program's code holds that instruction, or uses Fortran's, each thread reports all that it has raised |
| exception flags that `main` has cleared or made trap | they are tested before a fiber stops. A serial loop tests for traps after each iteration |
| a thread that a body started | it has inherited the name `tarn-bodies`. It passes a crash on to the body's thread, as a signal |

## What it costs

Nanoseconds for each iteration of a `reduce` over 2<sup>24</sup> doubles, on three nodes of two threads on one busy AMD
EPYC. Each is the range of three runs' best of five.

| body | plain program | one that sets modes without a call | one whose own library has a `thread_local` |
|---|---|---|---|
| dense | 0.3–0.5 | 0.3–0.7 | 0.3–0.4 |
| calls a function | 0.7 | 0.6–1.2 | 3.1–4.1 |
| reads a scattered element | 14–17 | 21–29 | 20 |
| reads a `thread_local` | 0.6–0.7 | | |
| sets and restores the rounding mode | 22–23 | | |
| draws from `tarn::Random` | 1.3–2.4 | | |

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/globals](../docs/internals/globals.md).

### How a use is noticed

| state | method |
|---|---|
| `thread_local` variables | The executable's are write-protected. Those of libraries are compared after each iteration. |
| floating-point modes, `rand`, `getenv`, paths and new threads | `libtarn.so` defines those functions, and checks each call before it passes it on. |
| the hidden state of `strtok`, `mktime` and the like, and named files in `$TMPDIR` | The call makes the loop run in the caller, which alone has that state. A `mktime` that is told the season needs none, so the loop stays parallel, and the caller repeats its last call. |
| file descriptors and Fortran's units | The program's calls are redirected. A descriptor belongs to a body only if the body was seen to open it. |
| system calls that confinement refuses | A thread that runs bodies loads a second filter, by which they raise `SIGSYS`. The call gives `EPERM`, and the iteration fails as it ends. |
| system calls and reads of the floating-point flags, in assembly | Zydis finds `SYSCALL` and `STMXCSR` in the program's own code, and the worker overwrites each with a trap. A body that reaches one has its loop run in the caller. |
| `environ` | It points to a page that can't be read. |
| captures and arguments | They are in read-only memory, or are copied and compared afterwards. |
| `errno`, and the standard streams' formats | They are checked after an iteration, or when a fiber stops. |

Suspending an iteration moves its stack aside. So an iteration is never suspended if it has started a thread, or while
it is in an OpenMP region or a Fortran `read` or `write`.

### Limits

- A function for `lanes` may not set `errno`.
- Assembly is trapped only on x86-64, in functions that have tables for unwinding, as compilers make by default. The x87's flags
  are not covered, and neither is an instruction that the runtime has reached first, as in a program's own `operator new`.

### Rarer causes of a serial or failed loop

These add to [reference/bodies](../docs/reference/bodies.md).

- A body may change the rounding mode or call `uselocale` if it restores them. Flush-to-zero counts as the rounding mode does, and
  `_MM_SET_FLUSH_ZERO_MODE` reads it without a call.
- The loop is serial if a body calls `mktime` with a negative `tm_isdst` in a zone with summer time, or for both seasons in a
  stencil, `on` or `lanes`. So it is if a body calls `tzset` after `main` changed `TZ` without it, or if an OpenMP team has over
  16 MiB of thread-local values.
- The loop fails if a body raises a floating-point flag that `main` made trap, calls `tss_get`, walks `environ`, moves a file to
  another folder, makes a call through `syscall` that Tarn doesn't know, or changes a mode of the terminal in Fortran.
- An OpenMP region has the team that it would have in `main`, and its threads may use arrays, though slowly. `-fopenmp-simd` slows
  a file's bodies as `-fopenmp` does.
- `FE_INEXACT` is raised even by a loop of integers, as C lets any call do.
- `libmvec` is compared as `libm` is, by its code, tables and rounding. `pow` is rewritten only if its exponent is a constant in
  the call itself.
