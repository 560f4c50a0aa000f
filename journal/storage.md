# How a node stores blobs

## The problem

The nightly run on 16 nodes commits about 1,000 blobs of 0.5 MiB to three replicas every half second,
on one disk, while workers want every core. So the store must run at the disk's speed with little CPU,
delete as fast as it writes, and not delay the log's syncs for long enough to start an election.

## Layouts

`./run bench blobs FOLDER --rounds 6` with `--layout` and `--buffered`: 16 nodes, 9.5 GB in all, two rounds
kept. The disk is virtio with ext4, mounted with `discard`. Other builds were running, so each cell
gives the range of at least two runs.

| layout | GB/s | CPU s/GB | log sync, median | worst |
|---|---|---|---|---|
| a file for each blob, buffered | 0.96–1.14 | 1.6–2.3 | 4 ms | 84 ms |
| a file for each blob, direct, small pages | 0.95–1.24 | 1.5 | 8–12 ms | 62 ms |
| one file, buffered | 2.68–2.75 | 0.8–0.9 | 59–77 ms | 401 ms |
| one file, direct, small pages | 1.57–1.69 | 0.6 | 21 ms | 98 ms |
| **one file, direct, huge pages** | 2.26–2.32 | 0.4–0.5 | 41–43 ms | 98 ms |

With 100-byte blobs, one node stored 3,500 a second as files and 224,000 a second in one file.

We chose the last row. Buffered writes to one file are 18% faster, but they cost nearly twice the CPU,
fill the page cache with replicas that nobody reads, and delayed a log sync by 400 ms, which is close
to an election timeout.

## A wrong guess: direct I/O is fast by itself

The first direct version lost to the page cache by 40%. A bare loop of direct writes from 16 threads
showed that the memory matters more than the size of a write:

| GB/s, new space / overwriting | 0.5 MiB | 1 MiB | 2 MiB | 4 MiB |
|---|---|---|---|---|
| from small pages | | 1.17 / 1.42 | | 1.14 / 1.49 |
| from huge pages | 1.70 / 2.46 | 1.64 / 2.49 | 1.86 / 2.67 | 1.91 / 3.17 |

The likely cause is that each 4 KiB page is its own segment of a request. Blobs now pass through a
2 MiB area marked `MADV_HUGEPAGE`, which is only a hint. Reading through it, with an extra copy, went
from 1.4–1.5 to 2.5–2.6 GB/s. The table also shows that overwriting beats new space, which is why freed
space is kept for a few seconds before it is given back. `fallocate` gained a tenth on new space and
nothing after, and we left it out at first. [Later changes](saving.md) added it, and removed the copy.

One write in flight for each node, instead of two, halves the log's median wait (21–27 ms) and costs a
tenth of the throughput (1.92–2.04 GB/s). We kept two. The wait is in the device's queue, so threads
can't remove it.

## Only reasoned about

- **Append-only segments with compaction** write live blobs twice, and delete through `discard`.
  Blobs are large and immutable, so an allocator does better. `FreeSpace`'s test holds best fit to
  under 25% waste with random replacement.
- **One sync for data and index together** saves a sync, but a crash could leave a torn blob listed,
  and a replica would report a copy that it lacks. Commits overlap writes, so the second sync costs
  latency (0.6 ms in all for one small blob on an idle disk) rather than throughput.
- **A header before each blob, and no index** needs a seek for each blob at restart, and can't tell a
  deleted blob from a live one without another write.
- **Freeing space only once its deletion is durable** would wedge a disk that is too full for the
  index to grow. Space is free at once instead, and a repeated put verifies the copy that it finds.
- **Packing tiny blobs into shared pages** would rewrite pages that hold acknowledged data. A tiny blob
  takes 4 KiB.
