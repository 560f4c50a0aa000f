# Writing a block once, as both spill and replica

## Problem

At four times memory a block was written to the spill file, read back by the save, and written to three replicas. The spill file never shrank, and the
workspace went on spilling blocks that it had already saved. The target's machines are bound by their disks.

## Options

| option | a block costs | if the step writes it again |
|---|---|---|
| spill, and save later (0.3.0) | 4 writes and a read | 1 write is wasted |
| spill to the home's own replica, which sends it on at the save | 3 writes and a read | 1 write is wasted. On paper only |
| upload every stencil's last pass (a trial) | 3 writes | 3 writes are wasted, each time, and stay on disk until the commit |
| upload what is known or has been seen to be last, and spill the rest | 3 writes, or as the first | 3 writes are wasted for about 64 blocks a worker, if a body changes its habit |

The last was [chosen](../docs/internals/memory.md#early-uploads). Only the second has no prediction in it at all, but it keeps the read and the long save, which is what a kill replays.
A wrong prediction costs disk and time, and never an answer. It is noticed only when the next loop writes, so the loop that misled it has uploaded all its blocks by then.

A block is uploaded when the pager wants its memory, and [only from then on](slow-replicas.md#the-wait-between-steps) as soon as it is finished. So a run that fits in memory is unchanged, and any loop is covered: dense rows,
stencils, and scattered writes once they are applied.

## Figures

Three cycles of the nightly's loops, in steps that are not deferred, on 3 nodes of two threads with 1,920 MiB of field and `--memory 160M`. They are single runs on four cores of a busy machine,
and bytes are the device's, in fields.

| | read | written | the third cycle reads | and writes | disks' peak | core-seconds | seconds |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 11.0 | 7.8 | 2.7 | 1.9 | 4.4 | 96 | 30 |
| now | 9.6 | 7.0 | 2.3 | 1.5 | 3.1 | 114 | 35 |

The parts were not measured apart. With deferred steps as well, four cycles read 1.6 fields each and write 2.0.

**It costs processor time.** A block that is read back passes through the node, where a spilled one was read by the worker itself. That is about 0.35 ms of the node's time for each,
mostly in waking threads. And on a quick disk the spill file took blocks without encoding them. So where cores are the limit, as on this machine, it is a loss of about a sixth.
The gain is expected where the disk is the limit, and that was not measured. Reading several blobs with one request would win some back.

## Very many blocks

With 225,000 blocks on a node, another array's writes waited up to 0.95 s, and a restarted node was `up` after 56 s.

- Each new blob made the store look through all that were queued, which was 38% of the event loop's time in a save of tiny blobs.
- One tick collected every old version and erased every blob, and each tick of a long save copied the list of its uploads. These now go in slices.
- All six groups applied a commit, or took a checkpoint, in one turn. They now take turns. Encoding a checkpoint on another thread would need a copy of the state, and was not tried.
- After a restart each blob was read by itself. They are now read in the order of the disk. With real blocks that still takes as long as reading the disk.

Together these brought the slowest write from 0.53 s to 0.20 and 0.26 in two runs on busy cores, and the restart to 2.7 s.

## Bounds on early uploads

- **Nobody else sees the blob.** No log entry names it before the commit. `ReadBack` gives it only to its transaction's user.
- **It is freed** when the transaction ends without naming it. The caller ends that when it drops the workspace, and a dead caller's lease lapses after 15 s.
- **A loop doesn't depend on its uploads.** A sixteenth of the allowance, up to 32 MiB, may be on its way. One that fails stays in memory for the save to try again.
  Blocks go to the spill file while none has arrived for 2 s, or once a loop's uploads have taken half of the free disk.
- **A blob that is gone** when it is wanted, as when another program has replaced a saved block, counts as a lost snapshot. The unsaved steps are replayed on a new one.

A save has full priority on a worker that is paging, so a fault seldom finds more than one step unsaved.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/memory](../docs/internals/memory.md).

### Early uploads

That pays only if the step won't write the block again. So a worker uploads early in a loop that is known to end its
step, and in one whose blocks have so far been saved unchanged. Once it has had to, it uploads such blocks as soon as they
are finished, which leaves little for the save.

An early upload changes no promise. No log entry names the blob before the commit, so nobody else can see it, and it is
freed if the transaction ends without naming it. If the blob is gone when the worker reads it back, the step is
replayed.
