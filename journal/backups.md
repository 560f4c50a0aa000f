# Backing up a cluster that serves

The only backups were a stopped cluster's folders, which hold three replicas and fit only a cluster of the same shape, and exports, which pass through one process.
[The internals](../docs/internals/backups.md) describe what was built. The other options were weighed, and not built.

| question | chosen | passed over, and why |
|---|---|---|
| who writes | the nodes, on threads of their own | workers would need the right to read a backup. The node's offload threads also sync its log, so a hung NFS mount would stop it |
| what has changed | the stamps that blocks already have | hashing contents reads all 30 TB every day |
| files | packs of 16 MiB, and an index for each group | a file for each block is tens of millions. One index would pass gigabytes through the command |
| a running backup against a prune | a folder in the manifest's place, which makes its rename fail | a lock needs a holder, and any node may die. A lease would let a paused backup finish with files that are gone |
| steps' names at the instant | receipts, which lie in the same log as the writes | locking every array while the names are read would stall all writers |
| an array that is removed meanwhile | another pass | leaving it out loses every array that is being replaced. Delaying removals for hours would fill disks and hang `tarn rm` |
| a `cyclic` array on fewer nodes | its grid goes round the shares again | cutting new blocks needs an exchange between all nodes |

## What it took to get right

- A tag has its own array ID, so matching by ID and stamp would have written all of an array again for each tag, and restored it at twice the size. A fingerprint
  that covers the blob's ID finds shared blocks. Stamps alone can't, as one step gives the same stamp to all the arrays that it writes.
- The fault test still passed when steps' names were simply read after the snapshot, as its few backups seldom fall just beside a commit. Another test now takes 200 instants.
- With one node paused, each order waited 3 s to find that out again. The command now remembers for 30 s.
- A restore's first design was simply to repeat an order on another node, since it writes the same bytes. But the first node may wake after users have
  written. So each commit claims that its first block is unwritten.

## Hiding a backup from the one user's workers

On a one-user cluster, Landlock lets the operator's workers read nearly all of the account's files, and a backup may lie anywhere among those.

| option | verdict |
|---|---|
| hide each folder that a command has named | Reasoned only. It misses a backup that is moved or copied, and Landlock would then also deny new files in every folder above it |
| **the node always opens files for them, and refuses backups by their heading** | Chosen. An open and close in a Python task takes 55 µs, against 4.4 |
| that, from the first backup or restore on | Release 0.4.0 did this, and [left other clusters' backups open](bugs/worker-read-a-backup.md) |

## Figures

[The table below](#rates) is for blocks of 512 KiB. Small blocks cost a read each: 241,000 blocks, most of 2 KiB, in 2,001 arrays on three nodes and four busy
cores, took 7.5 s to back up, 0.3 s to back up again unchanged, and 32 s to restore. Beside a full backup of those, the slowest of 5,249 element writes took 0.14 s.

The small nightly run, with 40 cycles, on a machine with a load of 150, beside one full backup after another:

| | seconds |
|---|---|
| reserved, alone | 12.1, 9.9, 7.5 |
| reserved, so the backups give way | 11.6, 7.5, 9.7 |
| normal, so they don't | 16.3, 11.2, 14.0 |

Nothing was measured on separate machines, or on NFS or Lustre. An interrupted backup is not resumed.

## Rates

`./run bench backup` times a local cluster of three nodes whose backups share their SSD. These figures are for 1,000 MiB of random values, on four cores of a busy machine.

| | |
|---|---|
| `dd`, copying a file on that disk | 811 MiB/s |
| the first backup | 1,415 MiB/s |
| the next, after 1% has changed | writes 1.01% as much |
| verifying | 2,021 MiB/s |
| restoring, to three replicas | 643 MiB/s |
