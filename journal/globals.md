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
  like the executable's. System libraries are not, since nodes may have other builds of them. The first copy must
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
