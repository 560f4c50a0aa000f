# Globals that main changed

## The problem

A body that uses a global which `main` changed must get that value or a clear error. Scientists set
time steps, grid sizes and tables of weights this way, and a worker that runs only the static
initialisers would silently use the defaults.

## Options

Only the last was built and measured. The others were reasoned about.

| option | verdict |
|---|---|
| refuse a launch if any global changed | Safe, but it refuses most real programs, and comparing `.data` misses a change inside a vector |
| protect the globals' pages while bodies run | Pages are shared by changed and unchanged variables, and it never delivers a value |
| the same addresses in every process: a fixed executable and a fixed heap | No relocation at all, but it gives up address randomisation, needs its own allocator, and clashes with sanitizers |
| send all globals and all that they lead to, at every launch | Simple, and right for `getenv`, but a constant table of 8 MB would travel with every loop |
| send the words that changed, and follow pointers through tracked heap blocks | Chosen. 0.4 µs for one changed number |

## Decisions within it

- **Function-local statics travel.** Letting the worker initialise its own looked best, until
  `static int n = atoi(argv[1]);` inside `main`: a lambda uses that without capturing it, and no worker
  would ever run its initialiser. Statics often own heap blocks, so blocks allocated in `main` are
  copied. That also makes a global vector that `main` filled simply work.
- **Small initialisers' results travel.** The caller can't know whether a worker's initialisers gave
  the same values. Comparing fingerprints would refuse any program with a global start time.
- **A pointer that can't travel keeps its bits if possible.** Two `int32` values side by side can look
  like one. Keeping the caller's address unmapped makes a true pointer fault and leaves a false one
  intact.
- **Blocks are matched by the path that leads to them,** not by the order of allocation, which any
  library's initialiser could shift.
- **Tracked blocks start as zeros, and copies keep the low 16 bits of their address.** Otherwise a
  `bool` written over the first byte of a stale pointer would change when that word was relocated.

## Closing the silent cases

The first version documented three ways to get another value with no error. Each now gives the value or a fault.

- **Shared libraries.** Refusing a launch once a library's data has changed would refuse any program that calls
  the library in `main`, and its data shares pages with its jump table, so it can't be protected. It is carried
  like the executable's. System libraries came [later](system-libraries.md). The first copy must
  come before any library's initialiser, whatever the order of linking, so it is taken from `.preinit_array`.
- **Large initialisers.** Workers were trusted to have computed the same. Refusing on a fingerprint's mismatch
  would be wrong too often, as padding copied from the stack differs between processes. So a mismatch makes the
  caller send more. It does so in two stages, or one small table with padding would drag a constant one of 100 MB
  along, or make it unusable. Sending all tables once to each worker would cost less for tables that do differ,
  but needs a second transfer beside the executable's; it was not built.
- **Pointers that an initialiser got from a library,** as from `strdup`, `getenv` or `fopen`. A worker kept its own,
  so it never saw what `main` wrote behind them. They now fault when used. That also refuses a table that was
  constant, which a function-local static can hold instead.

## What failed

Under ThreadSanitizer, two plain integers were changed in the worker. They fell within the
sanitizer's terabytes of shadow memory, which both processes map, and so were taken for pointers.
Unreadable and huge mappings no longer count.

The cost grows with the size of the globals, at 37 µs a megabyte for each launch, since they are
compared. Write protection would avoid that, but makes `read()` into a global array fail.

## Same addresses, and statics that bodies write

The design above relocated any word that looked like a pointer, and reset statics between launches. A table of
47-bit integers was changed, as was a `short` beside a stale pointer's upper bytes. A locked memo table was reset under
its body, and a Fortran routine with an 80 kB local array was wrong in most elements. The relocation, the poisoned
pointers and the matching of blocks by path are gone.

### Getting the same addresses

| option | verdict |
|---|---|
| turn randomisation off in both | Default container profiles refuse it, and the layout still depends on the stack limit and on each node's libraries |
| link at a fixed address | Does nothing for the program's own libraries, whose `std::map` globals point into them |
| steer the dynamic linker's `mmap`, by an audit library, seccomp or ptrace | Needs a loader of our own, or rights that a node may lack |
| leave pointers into libraries to fault | Refuses any C++ library with a container among its globals |
| the worker maps the modules again at the caller's addresses | Chosen, and the only one built. The caller is untouched, so it keeps randomisation and debuggers |

The dynamic linker's private tables keep pointing into the first mapping, which stays. Only the public `l_addr` changes.
The C library can't move, since its allocator is already in use, so `FILE* log = stderr` now faults in a body. It used to work.

Heap blocks needed an arena, as the sanitizers have their heaps at fixed addresses and a large worker would sooner or
later map over the caller's. Size classes keep a large table's address independent of how long some string from the
environment is. Main's blocks travel as whole pages, so that a pointer such as `data() - 1` reads the truth or faults.

### Finding writes

Comparing after the loop misses scratch that is put back as it was, and comes too late for a body that has hung on
another's data. Protection catches the first write. It also made an unchanged launch free of the worker's comparison.

- **Writes come back.** In plain C++ `main` sees a counter that a loop raised, so dropping the changes would be a
  silently different number. With equal addresses, they are the same kind of diff in the other direction.
- **Constants are rehearsed.** Letting each worker run an initialiser is wrong for `static double first = x`, and
  comparing the workers' values misses it on one node. Running the whole loop serially is right, but ruins a program
  that has one long loop. A rehearsal costs the iterations before the first use. The price is that the value then travels
  with each launch, and that one of over 16 MiB is refused.
- **Scratch is serial.** Proving that every iteration sets a buffer before it reads it would take a trace of every access,
  and threads would still share it. [Segments](scratch-space.md) later gave it a thread on each node.
- **Libraries that can start threads** are carried like the rest. Only one whose threads may already be running is shut off.

### What failed

- The jump table was found through the dynamic section, which still named the first mapping. So it counted as a variable,
  and `apply()` undid the hooks in a library.
- A worker went on tracking its main thread's allocations until its first launch. Tarn's own strings are allocated by the
  executable's copies of the templates, so they took the addresses that the caller's blocks needed.
- UBSan keeps a cache inside the executable, and any thread writes it. So a write to a protected page that is not to a
  variable opens the page until the next look, and nothing that might fault runs under the handler's lock.

## A flag that travelled by mistake

ThreadSanitizer showed a worker's thread releasing a `shared_ptr` without an atomic instruction. libstdc++ does that while glibc's
`__libc_single_threaded` is set. The linker copies that byte into the executable, and we leave such copies out of the globals
only in whole words, since the rest of a word may be the program's. So restoring the globals set the flag, until the caller's
changes cleared it a moment later, while threads were still leaving the last launch. No test had failed.

Copying part words would have needed masks in every snapshot. The other small copies, such as `optind` and `signgam`, do no harm
when they travel. So the flag is cleared before the first snapshot, which is always safe.

## What travels, and what it costs

| a global points to | in the worker |
|---|---|
| a module that was moved | the same |
| a block that an initialiser or a body allocated | the worker's own, if it is the same, or else a copy; up to 16 MiB of copies. These travel even if no word plainly points to them, since a pointer may be offset or disguised |
| a block that the main thread, its OpenMP team or a serial loop allocated with `new` or `malloc`, as containers, Fortran and libraries do | a copy of its pages; up to 1 MiB each and 2 MiB in all. Once a body has missed one, the loop is run again, and from then on up to 64 MiB travel. As a last resort, so do those that no word plainly points to |
| anything else: the stack, larger blocks, `mmap`, the C library, a library from `dlopen` | nothing, so a body that uses it fails |

If the fingerprints differ, the caller tries the next origin, and keeps it for later launches.

| origin | workers make these tables themselves |
|---|---|
| first | all but the smallest 16 KiB |
| second | those over 1 MiB |
| third | none |

When more than 16 MiB of pages have changed, the longest stretches are withheld, and a body that uses them fails.

Medians in µs for a `reduce` of 96 iterations, on 3 nodes of 2 threads on one busy machine: the range of three runs,
taken in turn with release 0.1.0, which neither protected pages nor brought writes back.

| before the launch | 0.1.0 | now |
|---|---|---|
| no global has changed | 275–347 | 287–347 |
| one number has changed | 300–350 | 339–392 |
| likewise, beside a vector of 800 kB | 2,060–2,400 | 2,110–2,370 |
| the body initialises a static, once | 1,260–1,400 | 1,650–3,180 |
| the body first writes a static, so that the workers are replaced | 300–450 | 14,400–19,400 |

A serial loop has one core, or one on each node. Whatever a body has initialised or written then travels with every launch, as what `main`
wrote does, at about 1.3 ms a megabyte here, so make a large constant table a global. Comparing unchanged static arrays
takes the caller 37 µs a megabyte at each launch. A block in the arena takes up to twice its size.

## Why symbol tables are not read by libelf

A version on libelf was built, and is in the history. It saved four lines. But libelf needs zlib, and whatever `libtarn.so` needs counts as the runtime's
(`flag_runtime`), whose allocations are not tracked and whose state doesn't travel. So a program's own `z_stream` or `gzFile` would no longer be treated as `main`'s
memory. That was read from the code, and not tried.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/globals](../docs/internals/globals.md).

### From the caller to a worker

1. Every process copies its static storage before its initialisers run, and again after. The first copy, with the large
   tables of the second, is its *origin*.
2. At each launch, the caller lists the words that differ from its origin. So a value from `getenv` or a clock travels,
   and a large constant table doesn't.
3. The worker checks by a fingerprint that it has the same origin, goes back to that, and writes those words. If the
   fingerprints differ, the caller sends more of the tables too.

### Segments

Just before the commit, the caller checks that no other thread has changed the words that the loop wrote, and exchanges
them for the new values. It puts the old ones back if the commit fails. A rehearsal's constants are set after the commit.

### Limits

Tarn's own threads would use a copy of the C++ library in the executable, and so write its static storage. Programs
therefore link the shared library even with `-static-libstdc++`, and one that still has a copy stops before `main`.
