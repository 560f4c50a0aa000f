# From a decoded block to three durable copies

## The problem

The medium nightly run saves 4.47 GB. Encoding and writing took 10 of its 90 core-seconds while 16 more lay
idle. Beside it, 200 clients' p99 was 52 to 64 ms however the processors were shared
([scheduling](scheduling.md)). [The encoder](encoding.md) has its own entry, and so has
[later work on the cost](save-cost.md). Figures here are from 16 nodes on an
otherwise idle virtual machine with AVX2, unless they say otherwise.

## When to encode

An overlapped step was encoded as soon as it ended, at the priority of the next loop's bodies. Commit 13de9c7
gives it threads at niceness 19, where bodies have 10. Seconds for the nightly run, alternately:

| | plain | under a profiler |
|---|---|---|
| equal priority | 4.85, 4.82, 4.82 | 5.16, 5.17, 5.52 |
| **lower priority** | 4.91, 4.54, 4.54 | 4.94, 4.79, 5.00 |

Five of the six pairs gain, by 4 to 9%. Idle time fell by only one core-second in 16, which is less than we
expected. A step that the program waits for keeps the usual priority, or another program's bodies would slow it
eightfold. Two other ways were only reasoned about. The idle class gives 0.3% of a busy core, to a thread that
may hold a block's lock. Encoding on a body's thread while it waits for a reply would delay that reply by up to a
block, 0.5 to 1 ms.

## Fewer syncs

A store began a commit whenever the last one ended, so a disk that kept up got two syncs for nearly every blob. In
a bare loop of 16 writers on a busy machine, 512 KiB writes ran at 0.45 GB/s with a sync after each and 1.09 with a
sync every 4 MiB. A fixed delay would gather blobs, but would also delay every small saved loop. So the sender says
whether more follow. It can't know until the next block turns out to be a blob and not a patch, and so it holds
each group's newest blob back. The whole run, with 11,000 blob copies, now makes 840 to 1,600 device flushes, the
logs' included.

## No copy

Blobs were copied to a huge page before each write. Sockets now receive them on aligned huge pages, and the store
writes them from there. The last page is still copied, since the rest of it holds other messages' stale bytes.
With allocation ahead, `bench-blobs` takes 0.25 CPU seconds a GB to write and 0.42 to read, where it took 0.5 and
0.75 on another machine of the kind.

## The log first

The log's wait was in proportion to the blob bytes in the device ([storage](storage.md)), and I/O priorities
reorder only what has not yet reached it. The options were:

| option | why not |
|---|---|
| always small writes | 256 KiB writes had two fifths of the rate of 2 MiB ones on a busy machine, and would cost that when nobody waits |
| a limit for the whole machine | nodes would have to share memory, and disks are shared in other ways too |
| slices sized by their latency | a slow or noisy disk would be taken for a crowded one, and throttled most |
| **small slices while the node's own log is in use, each waiting for one sync** | chosen |

Only the last was built. The clients' p99 beside a nightly run is now 17.1 and 17.5 ms in two runs, and 5.5 and 7.0
alone. The aim of 10 is missed, but reads, which touch no disk, have a p99 of 11.3 there. Changes to the commit
protocol landed in the same hour, and their share is not known. A node whose log was at rest still meets a queue of
up to 2 MiB from each neighbour: 20 ms in `bench-blobs`.

## A small loop whose every sweep is saved

With one block of random bits on each node, such a loop saved 1.09 GB/s where the disk gave 2.02, in one run: 54%,
against an aim of 70%. The large input reached 2.88. The disk idles while the loop commits and computes.

Commit 39e4d7b sent the third copy of a last blob only after the other two were durable, to fill that time. It
passed 2,000 simulator seeds, but we got no usable timing of it. It might as well have put the commit's syncs behind
those copies, and it cost 30 ms when the chosen peer paused, so it was removed. It is the next thing to measure.

## What the documented behaviour of the system calls showed

- `allocate` fell back on measuring the file and then truncating it to a larger size. Beside a concurrent write,
  that could have cut the file short. Nothing called it yet; the fallback is gone.
- A killed process can leave a file whose name is not durable, and a folder made by somebody else may not be
  durable either. Only the blob store's start happened to cover the first. Opening a disk now syncs both.
- Short reads and writes, `EINTR`, a failed sync, `ENOSPC`, `EDQUOT` and `EFBIG` were already handled.
- Every write changes the file's modification time, and no flag of `open` prevents it. Whether `fdatasync` then
  writes the inode is the file system's choice.
