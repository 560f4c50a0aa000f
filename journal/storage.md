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

## A full disk

`disk.reserve` takes 8 MiB, plus three times the size of the log's checkpoints and later entries. It shrinks when the log or the index
finds the disk full, and grows back once 64 MiB is free. A file system's quota does not show as a lack of free space. So after a write has
met one, the disk counts as full until this file could be whole and 16 MiB larger.

Single elements and patches go to the log, and can't be folded once blobs are refused. So each node measures its disk twice a
second and after each 256 KiB of entries, and tells its peers if it is short of room (`blocks/room.hpp`). A leader goes by most of its voters:

| their room | writes of elements and patches, and edits of the catalog |
|---|---|
| less than is kept for the log | refused, unless the group's patches would then hold 4,096 elements or fewer, or the catalog 256 KiB or less. Renames, and the temporary arrays that some reads need, are taken |
| under 4 MiB, with `disk.reserve` | refused |

Other entries, such as removals, aborts, and changes of members, users and who may read, are always taken. With under 16 MiB free the log uses segments of 256 KiB, and if its
checkpoints fit it renews them early, so it runs round in the room that it has. A node that alone is full goes on logging the
others' writes. If their states outgrow its reserve, it counts as down until its disk has room, and the other two still have their reserves.

## A replica that lags

A replica that receives an upload passes it on to the others. It keeps at most 64 MiB of answered uploads in memory for one replica, or a sixteenth of `--memory` if that is less. Past half of that, it *puts off* that replica's copies, and keeps only
their names. In the gaps between other copies it tells the replica to fetch them from its peers' disks. A copy is put off only while both other voters keep up, and is sent at once if either
fails or stalls before the upload is answered.

A replica whose last copy failed, or that has finished none for
a second, is not waited for. It is sent a few MiB at a time until it responds, and repairs the rest
itself.

## Speed as built

`./run bench blobs NEW_FOLDER --rounds 4` runs 16 stores on one disk, with blobs of 0.3 to 0.7 MiB. These
figures are from one run on an idle 32-core virtual machine with ext4 on a virtio disk, which is faster for the
first few gigabytes than later.

| | |
|---|---|
| writing 6.3 GB, synced | 4.2 GB/s, at 0.25 CPU seconds a GB |
| reading, verified | 3.9 GB/s, at 0.42 CPU seconds a GB |
| another node's small sync beside that writing | 20 ms median, 30 ms at worst |

With `--nodes 1 --rounds 2 --blobs 50000 --blob-bytes 100` in `/dev/shm`, on a busy machine, a store takes 140,000
blobs a second, and opens again with 100,000 of them in 73 ms.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/storage](../docs/internals/storage.md).

### Files

A new blob goes into the smallest gap that fits, by direct I/O. The store syncs the data file before it appends to the
index, so a power cut never leaves a torn blob in the index. Many blobs share those two syncs. While the Raft log is in
use, the store keeps only 256 KiB of blobs queued at the device, so that the log's syncs stay quick.

| fault | response |
|---|---|
| A blob or a page of the index is damaged. | The blobs concerned are never served, and are copied from peers. |
| A sync fails. | The node still reads, but writes nothing until it restarts. |
| The disk hangs. | After 1 s, reads go to peers too. After 5 s, the node is set aside. |
| The disk is nearly full. | Blobs are refused, to leave 256 MiB for the log. Once most of a group's voters are that full, most patches are refused too. |
| The disk is completely full. | The node shrinks `disk.reserve`, so that it can still log removals. |
