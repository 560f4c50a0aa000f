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
