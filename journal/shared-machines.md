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

At first only the library checked the right, and only for `tarn::exclusive`. But a reader's loop that conflicted twice
locked its inputs too, for as long as it ran.

| option | against it |
|---|---|
| nodes refuse every reader's lock | a snapshot of an array that keeps changing would never end |
| a flag on the request | a client can leave it off |
| nodes ignore a reader's renewals | a new leader doesn't know whose a lock is, and a repeated request renews it |
| **a reader's lock has a mark in its ID, and the leader drops it after 5 s** | a reader's longer loop over data that keeps changing now fails, with a message |

A client that bypasses the library can take one brief lock after another. Waiting writers are served in between.
Beside a writer that changed its input every 5 ms, a reader's loop of 0.5 s ended in 1.3 s, and one of 7 s failed after 28 s.
The writer's longest wait was 5.5 s.

## A full disk

The log grows as it is written, so on a full ext4 disk a node could hold no election. The test on tmpfs passed because it
wrote too little to outgrow the log's files.

| option | against it |
|---|---|
| allocate whole segments ahead | the log needs three before it reuses one, which is 24 MiB a node, and the index needs room too |
| **a file of 8 MiB that shrinks when a write is refused** | whatever is filling the disk may take the space first |

On a 400 MB ext4 image with no byte free, three nodes started in 0.1 s, and served `stats`, a reduction, an export, 200
changes to the catalog and a removal. That took under 1 MiB of each reserve.

## A crash at exit

A Python test crashed once in some thirty runs, after it had passed. A library whose destructor sleeps made it four of
four. Python sets up OpenSSL before we can ask it to outlive `exit`, and the event loop was still dialling the stopped
cluster. A destructor in our library now halts the loop: it runs after the program's own, and before OpenSSL's.

## Smaller choices

- **noexec.** Running programs from a memory file would work, but would undo what an administrator chose. The node
  still stores arrays, and says why it can't run a program.
- **Descriptors.** The library does not raise the program's limit, as `select` breaks above 1,024. A call that has failed
  for 2 s gives up if none is spare.
- **conda.** Importing `tarn` first loaded the system's older OpenSSL, and netCDF4 then could not be imported. The package
  now imports `ssl` first.
- **IPv6 metrics.** Debian's civetweb, which prometheus-cpp serves with, is built without IPv6. cpp-httplib has it.
- **A failed `tarn up`** stops its nodes only after a refusal. After a lost majority, `tarn recover` needs them.

## Wrong guesses

- We expected the log to be what kept a node from starting on a full disk. It was the few bytes of its pid file.
- Allowing `flock` was not enough for NetCDF. netcdf-c also asks for `$HOME` and the working folder on first use, which
  a body may not. Answering `$HOME` by the calling library's name did not work in a worker, so the worker now makes
  that first use before any body runs.
