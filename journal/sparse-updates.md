# Patches or whole blocks, when a loop changes a little of everything

## Problem

Each block chose by itself to be saved as a patch, with no bound on the sum. Patches go through a group's log, are applied on the event loop, and stay in
three replicas' memory until they are folded into blobs. So changing 1% of a real machine's share stalled the nodes, or was refused.

| case in `tests/bugs/large`, one run each on three busy cores | 0.3.0 | now |
|---|---|---|
| 100 elements in each of 225,000 blocks, with `--memory 768M` | a node takes 1,093 MiB; 10 elections; another write waits 4.1 s | 202 MiB; none; 0.4 s |
| 48 million elements in one group | refused | saved |
| 16 steps of 1.2 million elements | a node takes 535 MiB | 453 |
| 40 such steps | 604 MiB | 542 |

## Options

- Bound all of a worker's patches at 32 MiB. It is two lines, and mends the first two rows. But a few blocks with many changes can then have thousands
  rewritten for one element each.
- Give each step [room in each group](../docs/internals/loops.md#writes), of which every block keeps half an even share. The room shrinks while the group's folding is behind.
  This was chosen.

## A wrong guess

Repeated steps were expected to outrun the folding without limit. The last two rows show that they hardly do on this disk, so the shrinking room gains
little there. It was not measured on a slow one. It costs one call from a worker to its own node, in saves of over four blocks.

## Memory

It doesn't grow with the steps. Sampled after each of 68, with `--memory 2G`, a node held 287 to 466 MiB from the fourth on.
But each group's budget was a constant, whatever the `--memory`. The budget is now one element for each 4 KiB, up to that constant.
With 256M, eight steps and two kills, a node's peak is 125 MiB, where 0.3.0's is 509. What the extra folding costs in time was not measured.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md).

### Writes

A block with few changes is saved as a patch, and any other as a new blob. Patches stay in the replicas' memory, so a
step may patch at most 262,144 elements in each group, and fewer if the group already holds many. Beyond that it saves
blobs.
