# Limits on a shared machine

The trials were on three-node clusters, on a small tmpfs. The options were reasoned, not measured.

## Holding a worker to its limits

| option | against it |
|---|---|
| control groups | they need root or delegation, which Slurm jobs and `tarn up` often lack |
| `RLIMIT_AS` | workers reserve vast ranges that they never touch, for stacks and for the caller's addresses |
| `RLIMIT_NPROC`, `RLIMIT_FSIZE` | the first counts the node's user as a whole, and the second one file at a time |
| refusing shared mappings in the filter | a library that uses one would crash on a failed `mmap`, far from the cause |
| measuring four times a second, off the node's loop (chosen) | a worker can pass a limit between two checks |

One user's workers get twice the memory plus 1 GiB. The default is a share of half the machine, which a body with a
large table could pass while harming nobody, and such programs worked before.

## A loop that is far too large

A domain's size doesn't tell what a loop writes: it may write little, or what encodes to nearly nothing. A ramp over an
array of 72.8 TiB was on course for only 908 GiB on disk. So the worker extrapolates from the growth of its spill file,
against the share of iterations begun. It waits for 256 MiB of growth, caps the forecast at the size of the open arrays
(scattered writes grow fast at first, and then stop), and refuses only at four times the room. A loop that writes all
its data in its first few iterations, over a vast domain, can still be refused wrongly.

## Readers' locks

Nodes can't simply refuse them: a snapshot or a loop that keeps losing to writers takes locks so as not to starve.
Only `tarn::exclusive` holds one for as long as the user likes, so the library checks the right there, at the cost of
one read of the catalog for each listed array. The operator pays nothing. A flag on the lock request would be no
stronger, as a client could leave it off.

## Smaller choices

- **noexec.** Running programs from a memory file would work, but would undo what an administrator chose. The node
  still stores arrays, and says why it can't run a program.
- **Descriptors.** The library does not raise the program's limit, as `select` breaks above 1,024.
- **IPv6 metrics.** Debian's civetweb, which prometheus-cpp serves with, is built without IPv6. cpp-httplib has it.
- **A failed `tarn up`** stops its nodes only after a refusal. After a lost majority, `tarn recover` needs them.

## Wrong guesses

- We expected the log to be what kept a node from starting on a full disk. It was the few bytes of its pid file.
- Allowing `flock` was not enough for NetCDF. netcdf-c also asks for `$HOME` and the working folder on first use, which
  a body may not. Answering `$HOME` by the calling library's name did not work in a worker, so the worker now makes
  that first use before any body runs.
