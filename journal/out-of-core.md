# Data beyond memory

The lab's data is four times its memory. A launch held every block that it had read, and a step was
refused once its unsaved writes took three quarters of `--memory`. [Memory](../docs/internals/memory.md)
describes the result, and [another entry](figures-of-0.4.0.md#data-beyond-memory) has its figures. The ones here are single
runs of `bench/memory` on a busy machine, so counts of bytes mean more than times. "3x" is three times
the field's size.

## Letting a block go

Inlined reads take a raw address from a table, so some thread may be using any block in it.

| option | |
|---|---|
| one table, and free a block once every thread has passed a safe point | One long body would stall all others, and a block could vanish between `load` and `find`. Reasoned about only |
| map a file, and let the kernel page | The page cache is outside the cap, a full disk is a signal, and nothing is checksummed. Reasoned about only |
| **a table for each thread** | Needs no agreement, and leaves the inlined read as it was. Each thread misses once on each block |

Threads let go only when the pager says that too much is held. A fixed share for each would have slowed
every loop whose data fits the memory but not a thread's share.

## Where unsaved blocks go

Uploading them early as blobs would cost encoding and three replicas for states that the next loop
replaces. We chose a private file, raw and never synced, as replay already covers its loss. Only that was
built. The price is that a step's last state is written twice: to the file, and as blobs.

## Counting memory

Counting every queue would have touched most of the worker, and missed the bodies' own heap. The pager
measures the process instead, and blocks give way. That reacts in 20 ms, so a burst can pass the cap by a
few percent. The node's burst while saving (42 MiB, taking a cap of 88 to 105) came faster than it could
tell its workers, so it now keeps 48 MiB back.

## What went wrong

| we saw | cause | after |
|---|---|---|
| 20 sweeps read 5.1x | A band across the whole region didn't fit, so each block came back for three bands | in strips, 1.4x to 2.8x (d2b2f05) |
| independent lookups read 9.2x, of encoded blocks | Each thread went round the blocks by itself | together, 5.8x (1e7c262) |
| the nightly run took a cap of 142 MiB to 162 | Rounds of visits were sized as if an iteration returned nothing, and left no room for blocks | 131 MiB, with smaller rounds |
| its lookups then read 85x | Blocks asked for ahead were read again after their use, and a replayed visitor needed its first block again | 47x, and later about 35x |
| a transpose took 277 MiB of 133 | We kept a few idle blocks for reading ahead, and they hid the shortage from the threads | 107 MiB (6ccb8f5) |
| one full disk failed a loop | The fault test found it | that node is passed over |

**The nightly run's lookups stayed poor,** until [the exchange](exchange.md) replaced rounds. By the size of a round they should take under ten passes
over the field, and they take from 25 to 200. A second read that falls in a block which the sweep has
passed waits for the next sweep, and one in another home's block for an idle moment. A round lasts until
its last visitor ends, so it spans several sweeps. That accounts for perhaps 35 passes. The 200, at a
ratio of four, are not explained. Two things are untried: a second cursor that trails the first by one
row of blocks, and replying for a round's finished visitors without waiting for the rest.

## Fresh memory

In the medium nightly run, clearing pages took 7.8 of about 90 core-seconds, and returning from faults and
interrupts 6.6. A worker touched 170 MiB of blocks for 50 MiB of field, and 100 MiB of heap. Three changes
cut the first: the pool reuses memory across sizes; a block's marks are counted and freed as soon as it is
complete, and a stencil has none; and a saved version leaves the cache when it is replaced. Other changes
to the same loops landed with them, and **their own gain was not measured.**

## How a worker divides its memory

A program's threads may have several workspaces open in one worker. Each then has an equal *share* of the allowance. A worker
runs only as many of their loops as leave each 16 MiB a thread, but at least four, oldest first. The others start no iterations meanwhile, and
don't count against the shares of those that run.

| part of a workspace's share | for |
|---|---|
| a quarter, divided among the threads | `Launch::working_bytes()`: a stencil's tile, records being sorted, suspended iterations, buffered writes |
| an eighth | queued records, before they are packed, and as much again for queued increments |
| a sixteenth | parcels on their way to other workers |
| a sixteenth | lists of scattered writes, before they are packed |

A sixteenth of the allowance is a margin for what grows between two measurements. The rest, and always a quarter, is for blocks.

A thread that works on data on disk needs about 16 MiB of the allowance. With less than that for each, fewer threads take part
in loops and saves, once an open array is too large for memory or anything has been moved out.

### Suspended iterations

An iteration that waits holds its stack, its unsent writes, and whatever it has taken with `new`, `malloc` or `mmap`, which hooks
count. A shipped call adds its arguments. A thread has half of its working bytes as room for these, up to 32 MiB (`execute/suspended_memory.hpp`).

| when | the thread |
|---|---|
| the room would be full if each waiting iteration held as much as any has lately | starts no more |
| those that have started have grown to twice the room | suspends no more. It waits for each read itself, and makes calls and lanes in place, as a serial loop does. Four such reads of a block, and one more for each 16 KiB of it, earn a copy |
| the blocks and values of unfinished pieces fill the room | opens no further piece |
| an iteration ends and the `Outbox` is full | sends it, and waits if twice its credit is on the way |

One iteration may always be suspended, however much it holds.

### What stays in memory

Each block that a workspace has written has a record of up to 1 KiB, and an overlay if only a few of its
elements changed. Once these take an eighth of its share, a block with more than 128 changes is kept
whole instead. Overlapped steps share a workspace, which keeps what they have saved until that is eight
times `--memory`; the next step then gets a new one. So it does if the spill file has filled up, since saved blocks are then dropped from it.
Overlays that don't fit beside the records in three quarters of `--memory` are packed into pages, which may go to the spill file.
When the records alone take that much the step is refused. A stencil is refused before it is planned.

A launch keeps the blocks that it has read as runs, up to one for each KiB of `--memory` and at least 65,536. Past that it fills in the narrowest
gaps, and so claims to have read more. It also logs 8 bytes for each block that it has had at hand.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/memory](../docs/internals/memory.md).

### Who gets what

Most of an allowance holds blocks. Fixed fractions of it bound the rest, such as suspended iterations, queued records
and unsent writes. A thread whose fraction is full starts no more iterations until some have ended.

### Paging

The spill file has no name and is never synced, because unsaved writes are replayed after any fault. Each page's
checksum stays in memory. A block is encoded on its way to the file if that takes less time than it saves
the disk.

A scan never finds its blocks among those used last. So up to three quarters of the memory is *allotted* to what stays through
scans: first to pages that would spill and come back, and then to blocks in their encoded form (`kept_blobs.hpp`). The allotment shrinks
whenever it causes a block to be read again. Of records the newest spill first, as they are needed last.

If a spill file is full or gives back wrong bytes, the step is replayed without that node. If that happens on four
machines, or on half of them, the step is too large, and it fails. Disks that the program already knew to be full don't
count.

### Keeping the disk's work in order

Loops read ahead, stencils take their tiles in bands that fit in memory, and scattered reads wait for
one sweep over the blocks. Scattered writes are sorted by block before they spill, so
applying them is a merge.
