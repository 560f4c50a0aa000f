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
| send the words that changed, and follow pointers through tracked heap blocks | Chosen. 0.4 µs and 113 bytes for one changed number |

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

## What failed

Under ThreadSanitizer, two plain integers were changed in the worker. They fell within the
sanitizer's terabytes of shadow memory, which both processes map, and so were taken for pointers.
Unreadable and huge mappings no longer count.

The cost grows with the size of the globals, at 37 µs a megabyte for each launch, since they are
compared. Write protection would avoid that, but makes `read()` into a global array fail.
