# Catalogs of many arrays

## The problem

The catalog works on its node's one loop. With 130,000 arrays, four listings deposed its leader, as each part of a listing
hashed all earlier parts again. Finding an array by its ID, or the holders of some coordinates, scanned every array.
Each removal scanned all heirs in every group. A program took a snapshot of each array that it had opened, in turn, to find
one that was gone.

## Choices

- **Listings.** A plain cursor is not linearizable, and a copy of the directory for each listing holds the loop as long as
  the listing did. So the leader remembers the names that changed, and each part repeats those behind the cursor.
- **Indexes** by ID and by coordinates are not stored, and are rebuilt when a checkpoint is read. So no format changed.
- **Deleted arrays.** 40,960 are kept, for 200 users' last 200. A log of an earlier format is replayed with the old limit, or
  the catalog would offer arrays whose blocks the groups had dropped.
- **Opened arrays.** The lost one is found by halving. With over 64 open, a loop outside a step covers only the arrays whose handles are
  among its captures. Any failure on that guess is discarded, and the loop runs again on all, so a body that catches the error gains nothing by it.
  A step still covers all: its function can't be run again, and a wider snapshot in mid-step could turn a step that only reads into a conflict.
  The way on is a wide snapshot with a narrow workspace, which a replay could widen.
- **Backups.** One poll named every array, and so did each renewal of the lease, twice a second. Nodes also lease only 262,144 pairs of a group and
  an array, so a large backup filled that table for everybody. Now a round observes 2,048 arrays at a time, and the lease has one name for all.
  A poll for "all arrays" was not built, as writes to hidden ones, which no lock of the backup stops, could keep it from settling.

## Results

`./run bench years`, with three nodes and their data in memory. These are single runs on a busy machine, release 0.5.0's
on shared cores and the others on two, so trust only large factors. A stall is the slowest question to the catalog meanwhile.

| | 0.5.0, 20,000 arrays | now, 20,000 | now, 100,000 |
|---|---|---|---|
| a removal at first, and after 5,000, ms | 3.5, 39 | 2.6, 2.9 | 2.8, 3.6 |
| stall in removals, ms | 83 | 9 | 7 |
| stall in four listings, ms | 112 | 27 | 26 |
| stall in a backup, ms | 111 | 26 | 90 |
| a small loop alone, and among 7,300 opened arrays, ms | 3.2, 152 | 1.5, 70 | 1.6, 72 |
| the same after one of those is removed, ms | 56,805 | 198 | 245 |

With 500,000 arrays the stalls were 29 ms in removals and 43 ms in listings, but **2.3 s in a backup**, which is long enough
to depose a leader. That was before backups were changed.

Since then, with 200,000 arrays on a machine with four times as many runnable threads as cores, in one run: the loop took 2.1 ms alone, 5 ms among 7,300
opened arrays and 11 ms after the removal. The stalls were 17 ms in removals, 59 ms in listings and 82 ms in a backup. With 900,000, near the catalog's
limit, they were 34, 42 and 38 ms. Nothing was written during those backups.

Still in one piece on the loop are the locks of a backup whose arrays keep being written, the catalog's checkpoint, the list of deleted arrays,
and the check of a quota when an array is made.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/catalog](../docs/internals/catalog.md).

### Named arrays

A name has at most 1,024 bytes, and an array's attributes at most 1 MiB. A listing is read in parts of about 2,000 arrays,
so that it never holds the leader's loop. The leader remembers the last 16,384 names that changed, and each part repeats
those of earlier parts, so the whole is as of the last part. A listing that falls further behind starts again.
