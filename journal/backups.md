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

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/backups](../docs/internals/backups.md) and [operate/backups](../docs/operate/backups.md).

### Format 3

Every file has a heading, the format's version, and a list of blobs with their checksums (`format.hpp`). Whatever names
a file also holds its size and a digest of those checksums and, from format 3, of the version. An index also has each blob's offset and checksum, so a
restore reads only the blobs that it needs, and checks only its own arrays' parts of the index. Format 1 lacks these
parts, the offsets and the identity, and its manifest holds the catalog. Formats 1 and 2 have steps' names in place of ledgers.

A block's fingerprint is its stamp, with a checksum of its blob's ID and its patch. An unchanged block is not written
again, and the new index points into the older pack. A pack that is less than a quarter in use is written anew.
Patches lie in the index, so blocks that differ only by their patches share a blob, in the backup and after a restore.

### Deleting

A node opens the folder once for each order, checks that it has the identity that the command first saw, and works
through that descriptor. It deletes a file only if its name and its heading are Tarn's. A prune also names every
manifest with its checksum, and the node refuses if it finds others.

The folder has no lock. A backup writes its manifest inside its *claim*, the folder `data/N/by-TOKEN`, and renames it
from there. A new backup or a prune removes all earlier claims, which takes no room. So at most one backup can still
finish, and it uses only its cluster's newest complete one, which a prune keeps. Both first watch the file
`data/N/pulse` for 4 s, to spare a backup that is running.

### One instant

The command reads the catalog, takes a snapshot of all arrays, and reads the catalog again with its ledgers. If it
has changed, even back again, the command starts again. From the third try it has the catalog hold back edits, and named steps that have yet to prepare.
A snapshot asks about 2,048 arrays at a time, and beyond that a backup leases every array by one name. So it then also keeps
the blocks of deleted arrays that are discarded while it runs.

If an array is removed meanwhile, each replica keeps the backup's versions of it (`Remains`) until the backup ends, and
serves them to no other reader. They count as old versions, and are not saved. If a group splits or all its replicas have
lost the snapshot, the command makes another pass from a new instant. It fails after 20 passes.

### Restoring

The command creates hidden arrays, laid out for the new cluster. Each node commits the blocks of some packs, on
condition that they have never been written. So a node that wakes from a pause can't undo later writes. Last, one edit
of the catalog gives all the arrays their names, owners and shares, changes their jobs' ledgers, and adds the missing users. Earlier edits have
noted those names, a mebibyte at a time.

### Taking and keeping backups

A new backup first reads the last one's files, and writes again the blocks of any that is damaged. A prune deletes no
backup until it has read one of those that stay, and found it whole. It also refuses while damage hides which files a
kept backup needs. If all this reading takes too long, give either command `--sizes-only`, and verify now and then.

Several clusters can back up to one folder, and any of them can list, verify and restore all its backups. A cluster
that is set up anew, or adopted, counts as another one. A prune leaves other clusters' backups alone,
and those that release 0.4.0 took or whose manifest is damaged, unless you add `--all-clusters`. It then keeps the
newest COUNT of them all. If damage hides which files such a backup needs, a prune frees no file that is as old as that
backup.
