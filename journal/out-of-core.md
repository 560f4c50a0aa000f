# Data beyond memory

The lab's data is four times its memory. A launch held every block that it had read, and a step was
refused once its unsaved writes took three quarters of `--memory`. [Memory](../docs/internals/memory.md)
describes the result, and [scaling](../docs/scaling.md#data) has its figures. The ones here are single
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
