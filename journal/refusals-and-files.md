# Noticing refused calls, and the files of tasks

## The problem

Confinement answered a refused call with `EPERM`. Code that ignored that [saved wrong values](bugs/refused-calls-went-unnoticed.md), and each fix had added one more
function to a list. Likewise a task [could see other files](bugs/task-read-the-nodes-file.md) than its program, and the check heard only of Python's own opens.

## Refused calls

| option | verdict |
|---|---|
| kill the process | The error could not name the call, and a serial loop could not move to its program. |
| notify the node, as for opens | A process has one listener, and some containers hold it, so a second way would be needed too. Only reasoned about. |
| trap with `SIGSYS` | Chosen. If the handler is gone or the signal is blocked, the kernel kills the process, so no failure is quiet. |

A worker starts under the old filter, and each thread that runs bodies adds a copy that traps. Trapping from the start would kill a worker whose program calls
`system` in a static's constructor. The handler only notes the call: `fork` holds all of `malloc`'s locks at that point, so the body can't be stopped there.

What went wrong on the way:

- `posix_spawn` blocks all signals, and so does Python around `vfork`. These are refused by name before their call. Python then tries `fork` with signals still blocked, which killed the first version.
- The newest netCDF-C calls `listxattr` on every file, so that became a probe.
- A serial loop's refusal must send it to the program from within the handler. At the iteration's end it was too late, and the loop failed.
- `memfd_create` touches only the process's own descriptors, but the node counts neither its pages as memory nor its size as a file. It stays refused.
- A filter can't say "this process" to a fork. To allow `tgkill` with any ID would let users signal each other. A POSIX timer reaches only its own process, so the handler delivers the signal with one.

## Files

The plan was to preload the bodies' own watcher. That lives in `libtarn.so`, which brings the system's C++ library and OpenSSL into a Python that may have newer ones.
So the watcher for tasks is a library of its own that needs only the C library. The stamps and the comparison are the bodies'.

To trap the calls that take a path would need no list of functions, but a thread with its signals blocked would die at its first `open`. Only reasoned about.

The watcher writes to the worker, and not to Python. So it doesn't matter which of an interpreter's processes looked, or whether that one survives.

Python's importer lists the script's folder, and so may a task. Paths can't tell those apart, so the watcher asks Python for its frames. It does so only if
Python itself made the call, since a C library may hold a lock that another Python thread waits for.

To open a file for both reading and writing is no refusal, as Fortran's `OPEN` tries that first.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/python](../docs/internals/python.md) and [operate/confinement](../docs/operate/confinement.md).

### Interpreters

The keeper preloads a small library in each interpreter, the *watcher* (`src/node/watcher`). It defines the C library's functions that take a
path, handles the `SIGSYS` of each refused call, and tells the worker of both over a socket. A refusal
fails the bundle at once. Paths go back with the launch, and the caller compares them with its own, as it does for a body's. What a task lacks or lists in its `~` or its
temporary folder goes back as the program's path, which must be absent too. When Python itself is
the caller, the watcher first asks whether the frames belong to the importer or another harmless prober (`PROBING`). A fork can't signal itself,
as its filter names the root, so the watcher has a timer deliver such a signal.

A failed write can go unnoticed. So if a fork uses its temporary folder while that has under 64 MiB free, the step is
replayed without its node.

### Refused system calls

Only these probes pass unnoticed, since libraries make them and do without:

| call | what it gets |
|---|---|
| `clone3`, `openat2`, `io_uring_setup` | `ENOSYS` |
| `listxattr`, and the `ioctl` that clones a file | `EOPNOTSUPP` |
| the socket with which the C library asks a daemon for users' names | `EACCES` |
| `sched_setaffinity` with a thread's ID | success, with no effect |
| a task's `fchown`, which SQLite makes, and its `utimensat` for the present time, which `Path.touch` tries first | `EPERM` |
| a task's socket or program, if Python's `platform`, `uuid` or `ctypes.util`, `numpy.testing`, numba, matplotlib's search for fonts or urllib3's test for IPv6 asks for it | `EPERM` |

A thread that has blocked `SIGSYS` ends its process at a refused call, and then the error can't name the call.
