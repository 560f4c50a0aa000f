# What a saved block costs

## The problem

The nightly run is bound by the processors, and a third of their time seemed to go on [saving](saving.md). The aim was
to halve that, and the bytes on the network too. **Neither was halved.** This is where the time is, and what moved it.

Figures marked *idle* are from the medium run on 16 one-thread nodes, on an otherwise idle virtual machine with an
AMD EPYC of family 25. They are the kernel's run times for each thread (`/proc/PID/task/*/schedstat`), summed by
kind of thread. That machine's speed drifts by a tenth from run to run, for all threads alike, so options are compared
by their time *for each 36 core-seconds of bodies*. Figures marked *busy* are from half that run on 8 nodes, on a
family 26 that was doing other work.

| thread (idle, six runs at b2424be) | core-seconds |
|---|---|
| bodies | 34.6 to 39.9 |
| encoding | 3.8 to 4.2 |
| nodes' loops | 5.4 to 6.5 |
| nodes' disk threads | 1.6 to 1.8 |
| workers' loops | 8.8 to 9.2 |

The workers' loops had been counted as saving. By a profile only about a tenth of their time is: the rest is halos,
copies and shipped iterations. So saving is about 12 core-seconds, not 17.

## The bytes are at their floor

Megabytes sent between nodes in one cycle of the medium run, by `tarn status --json` at 0a1fc3c, in one run each:

| kind | 8 nodes | the least | 32 nodes | the least |
|---|---|---|---|---|
| blobs | 746 | 746 | 746 | 746 |
| log | 0.2 | 0 | 0.5 | 0 |
| halos | 80 | 79 | 194 | 184 |
| block copies | 155 | 0 | 118 | 0 |
| other worker traffic | 359 | 146 | 314 | 162 |
| all | 1,341 | 971 | 1,372 | 1,092 |

The least is two copies of each encoded block; a halo 20 deep on the inner faces of one box a node; and 4 bytes out and
8 back for each lookup or call whose data is on another node. Three replicas need two copies however they travel, so a
chain, a star from the node and a star from the worker all send the same. Only a better encoding or an erasure code
would send less.

## Options

Idle, the median of three runs (six for the first row), for each 36 core-seconds of bodies. No row moved the wall time
by more than runs differ.

| option | encoding | node loop | disk threads | thousand context switches | |
|---|---|---|---|---|---|
| as it was | 3.95 | 5.6 | 1.67 | 181 | |
| **tasks of 2 MiB, and 100 ms of gathering for 30** | 3.75 | 5.0 | 1.46 | 160 | kept, with 4 MiB |
| **a window of 6 MiB for 16, and blobs let go once written** | 3.99 | 5.5 | 1.64 | 179 | kept, with 8 MiB: a node peaks at 32 MiB, not 33 to 67 |
| tasks of 2 MiB, turns of 1 MiB, and `SO_RCVLOWAT` for the rest of a frame | 3.82 | 5.2 | 1.65 | 162 | no better than the tasks alone |
| `vmsplice` and `splice` in place of `sendmsg`, for blobs | 3.86 | 5.0 | 1.60 | 177 | see below |
| Reno in place of BBR | 4.07 | 5.9 | 1.69 | 182 | no gain |
| writes of 2 to 4 MiB whatever the log does | 3.97 | 5.5 | 1.49 | 169 | the log's syncs would wait |
| encoding at niceness 14 for 19 | 3.86 | 5.5 | 1.46 | 166 | nodes peak at 70 MiB |
| at 10, like bodies | 4.03 | 5.6 | 1.52 | 164 | the same |

We expected copies to be the cost. A blob is copied seven times and summed four, but in a profile (busy) the copies
were 0.25 of the path's 3.7 core-seconds and the checksums 0.1. Waking threads, and running cold after it, cost far
more: the 21,000 switches that batching removed were worth 1.0 core-seconds, or nearly 50 µs each.

- **Splicing** saves 0.6 core-seconds, a hundredth of the run. Between machines TLS must read the bytes anyway, so only a
  cluster on one machine would gain. It needs a second way to send, pages that stay unchanged after a connection closes,
  and two system calls in workers that have a poor record. It was tried only as a rough patch.
- **Shared memory from a worker to its node** was not built. That hop is 0.19 core-seconds of the 3.7 (busy). The node
  must still copy what a worker could change, and shared memory has small pages by default, from which
  [a disk is a third slower](storage.md).
- **Holding the third copy back** would take about 30 ms off the last save, whose 0.1 s is the disk's time for 255 MB.
  It was only reasoned about. A save would wait for one chosen peer and not the quicker of two.
- **Reusing the space of old versions sooner** would turn half of the run's writes into overwrites, which are faster.
  But versions are kept for 2 s for readers that have no lease yet, and a longer run reuses them anyway.

The two options that were kept, together and as they landed (966337d), against the old settings, alternately (idle):

| | seconds | encoding, node loop and disk threads | for each 36 of bodies | a node's peak, MiB |
|---|---|---|---|---|
| old | 4.00, 4.32, 3.67 | 10.3, 12.5, 9.6 | 10.5, 12.0, 10.7 | 33, 60, 53 |
| **new** | 3.65, 3.67, 3.58 | 9.0, 9.2, 8.8 | 9.8, 10.1, 9.7 | 32, 33, 36 |

In the same runs `SCHED_BATCH` for workers' loops, so that a message doesn't interrupt a body, cut the switches from
158,000 to 94,000 and those loops' time by about one core-second. The runs took 3.88, 3.80 and 3.53 s, so the later
replies seem to cost as much. For the nodes' loops too it was worse: they took 4.5, 6.4 and 10.5 core-seconds, and we
did not find out why.

## Counted again

After 0.3.0 we looked for copies, system calls and wake-ups to remove, and **found none worth removing**. These are core-seconds from one
profile (busy) of 12 cycles at 512 x 1280 on three nodes, which took 15.7 besides idle polling. Nodes' loops also serve the loops' own messages.

| where | core-seconds | of which |
|---|---|---|
| encoding | 0.92 | joining a blob's pieces, 0.03 |
| nodes' loops | 1.59 | sending, 0.54, and waking the receiver is 0.16 of that. Receiving, 0.39. The kernel's copies for both, 0.18. Their own code, 0.45, with no function over 0.03 |
| disk threads | 0.48 | writes, 0.16. Syncs, 0.07. Checksums, 0.06 |
| workers' loops | not told apart | the copy to the node, 0.03. The checksum, 0.03 |

So all of a blob's copies and checksums are about 2% of the run. For each MiB written to a disk, a node's loop was scheduled 7 times, and its disk
threads 6. Under `strace`, on four nodes, a node made 8 calls of `recvmsg`, 5 of `sendmsg`, 7 of `epoll_wait`, 4 of `epoll_ctl`, 8 of `futex`, 1.5
of `pwritev` and 1 of `fdatasync` for each such MiB.

| option (busy, in turn) | disk threads scheduled, thousands | their core-seconds | the run's seconds |
|---|---|---|---|
| as it is | 11.9, 11.7, 11.9 | 0.55, 0.70, 0.67 | 5.3, 7.3, 7.5 |
| gathering 4 MiB for a write, for 1.5 | 10.6, 10.9, 11.0 | 0.60, 0.59, 0.60 | 6.2, 6.3, 7.5 |
| one write at a time, for two | 10.9, 10.6, 11.4 | 0.69, 0.60, 0.64 | 7.3, 6.5, 7.4 |

Neither was kept. One message for all of a task's blobs might shorten the nodes' own code, which is 3% of the run. It was not built.

## One pool

Blocks had one pool, messages another, and other large buffers came from the heap, so a worker touched fresh pages for
one while another had spare ones. With one pool a worker's peak fell from 197 to 178 MB (busy, one run each). Of what is left, 100 are the
old and the new field. Clearing pages took from 1.3 to 3.4 core-seconds in those runs, as that machine's host takes free memory
back.

## The encoder

Nanoseconds a value for the field after 40 sweeps, from memory, on the busy machine: the best of 20 passes, twice.

| | AVX2 | AVX-512 |
|---|---|---|
| as it is | 2.53 to 2.66 | 1.73 to 1.89 |
| converting and predicting plane by plane (f9dd76d) | 2.64 to 2.67 | 1.82 to 1.84 |
| that, with the input prefetched | 2.60 to 2.64 | 1.77 |
| that, with the next plane prefetched while this one is predicted | 2.57 to 2.69 | 1.73 to 1.79 |
| that, converting with floating-point sums and not shifts | 2.61 to 2.67 | 1.83 to 1.86 |

None was kept. Two fifths of the time is the predictors' multiplications and additions. By arithmetic a cheaper encoding gains little.
After the encoder, a bit for each value of the field costs up to 0.3 core-seconds and 4% of the writes. Orders of 10 for 12 would
[add 0.2 bits](encoding.md) and save perhaps 0.1 core-seconds net. Even the noisy differences, which shrink by only a fifth,
repay their encoding three times.

A wrong guess in the other direction: GCC 12 compiles `std::ranges::copy` from a span to a pointer as a loop over
single bytes. That was how TLS joined small pieces, how a block took its old contents, and how a raw block was decoded.

## Beyond memory

A step's blocks were spilled raw, read back raw by each later loop, and read once more to be encoded and saved. They are
now encoded as they are spilled, and a save uploads those bytes. Whether that pays depends on the disk's speed for each
core, so both are measured as it goes. Never encoding is the old behaviour, and always encoding would slow a file system in
memory.

One cycle of the nightly run on 4 nodes of 4 threads, with a field of 1,280 MiB and 80 MiB of memory each, on the idle
machine (`./run bench memory --nodes 4 --threads 4 --lat 2048 --cycles 1 nightly`), alternately. Its disk writes
1.4 to 1.9 GB/s for one writer. These runs' lines were not compared with the reference; those of another, on the busy machine, were equal.

| spilled | seconds | fields read | fields written | peak MiB |
|---|---|---|---|---|
| raw | 12.3, 12.2, 12.7 | 13.6 to 13.9 | 4.7 | 97 to 103 |
| **encoded** | 9.6, 9.1, 9.8 | 8.5 to 8.8 | 3.9 | 98 to 107 |

Both exceed the cap, though sweeps and their saves alone peak at 69 MiB. The fill alone is slower, 0.50 to 0.65 s against 0.42 to 0.48, as
noise hardly shrinks. With one thread a node and a disk of 2 GB/s (busy, one run each), a fill, its sweeps and their save
took 3.33 s against 3.39.

Two tests of `SmallMemory` wrote constants in order to fill the disks, and now write values that don't compress; a case with
one write in 32 became one in 2. `TakesMoreThanItsDisksCouldSpillInOverlappedSteps` is weaker than it was: its blocks may now fit, and then
it doesn't force a new workspace.

A saved block that is still wanted is spilled again, though the node has the same bytes on the same disk. Reading it
from there would save a write of 0.3 to 0.5 of the field, but a workspace reads only its own older snapshot.
