# Copies, tags and undelete

## The problem

A removal was final, and a copy took its full space and 4.8 s for each GB. The aim was to copy or tag 225,000 blocks a node in under 2 s, with no blob written and nobody stalled for 0.2 s,
and to keep removed arrays without ever failing a write for them. [The design](../docs/internals/clones.md) is one that the first sketch did not foresee in any of its three parts.
The options that lost were ruled out by reading the code, so they have no figures and no commits.

## A clone

| option | verdict |
|---|---|
| one entry, `Clone{from, to, index}`, in a prepared transaction | Superseded versions are not replicated, so replicas could apply it differently. It would also hold writers for as long as all headers take |
| the leader puts the snapshot's headers in the entries | 100 bytes of log for each block, and an old version's blob may be on only one replica by then |
| lock, and copy in slices | writers wait for the whole copy |
| **fix the instant in one short entry, and copy on write until the slices arrive** | It reads only current versions. Writers wait for a few round trips, and only if a first try met one |

No transaction is needed, since drafts are hidden until one edit of the catalog names them all.

Comparing descriptions before and after the snapshot would miss an attribute that changed and changed back. A revision counter would differ between replicas that replay older logs from different snapshots.
So the catalog marks a copy that is under way when anything that it selects changes.

## A tag

The sketch had the gate refuse writes. But the operator passes the gate, and is the only user of most small clusters. So groups refuse them.

## Undelete

The sketch kept the array's ID under a hidden name. But handles fail, steps' names lapse and replacements exclude late writes all because that ID is dropped.
Handing the blocks to a new ID keeps those rules as they are. It costs one thing: a job can't resume its named steps on an undeleted array. The receipts go with the blocks, so it is refused and not applied twice.

Ages first went by wall clocks, unlike the catalog's others. Its ticks stand still while a local cluster is stopped, and write to an idle cluster's log for a week after each removal.
[That lost arrays](bugs/wrong-clock-discarded-deleted-arrays.md), so they now go by both.

## What it gained

[Copying 225,000 blocks a node](figures-of-0.4.0.md#very-many-blocks) is fifteen times within its target. The small nightly run on three nodes and four busy cores took 2.67, 1.92 and 2.39 s with two or three
earlier runs' arrays kept, and 2.76, 2.99 and 2.33 s with none, by turns. So no cost showed. Kept headers do enlarge each group's saved state, and that was not measured at the lab's size.

## What the simulator found

2 of the first 80 seeds read zeros from a finished copy. Its blocks were dated by the entry that began it, so a follower that had applied only that entry thought that it could serve the snapshot.
An undeleted array had the same flaw. Groups now remember the entry by which each is whole, and no observation gives less.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/clones](../docs/internals/clones.md).

### Making a copy

Each group refuses writes to a tag. It also refuses to read a clone at an index from before it was filled, where a
lagging replica would give zeros.

### Deleted arrays

The catalog's leader purges an heir when two clocks agree that it has expired. One is its wall clock. The other is the catalog's own, which
the leader moves on by logging a *tick* after each 30 s of its steady clock. So a leap of either clock only delays the purge.
It does so sooner if a node reports a nearly full disk, or a client asks for room. Unless the client is the operator's,
the leader first asks the nodes. In the last 30 seconds, one must have refused a blob for space, or have had less room
than 8 GiB plus a third of its blobs' size, which is when a spill can fail. A file-system quota doesn't show in that
room. So a worker whose spill is refused tells its node, which then tries to take some room itself.

### Whose array comes back, and whose goes

These add to [program/copies](../docs/program/copies.md).

- If the owner and the operator have both removed an array of one name, each gets back the one that they removed.
- Deleted arrays are also discarded when a write or a loop finds a disk full. A write waits for that room for two minutes, or for
  `TARN_WAIT` if that is longer.
- On a disk, the old versions that a user's steps keep count as that user's too, so they can't push out the deleted arrays of
  somebody who holds less.
