# Locks, and snapshots that must not starve

## Problem

The first protocol locked an array first in "its first group". A single `on` names only the groups that
it touches, so two callers can disagree on which is first, and deadlock. A snapshot that falls back on
locks has a second problem: its caller may hold other locks already, which breaks any order.

## Options

These were reasoned about, not measured.

| option | why not |
|---|---|
| lock group by group, in order | one log entry after another, 2,000 times on a large cluster |
| try all at once, release on a refusal | can starve, and needs a second kind of request |
| wait-die by age | needs ages that callers agree on, and restarts |
| a gate group for each array, from its ID | chosen. It may involve one group that the caller doesn't otherwise need |

A snapshot needs stillness, not ownership, and an array is just as still under another caller's lock. So
it queues for all its locks at once, keeps observing, and leaves the queues when two rounds agree.

## Result

In the simulated world (200 µs latency, 4 nodes, one array in 8 groups, 50 snapshots each):

| writers | rounds a snapshot | median | worst |
|---|---|---|---|
| none | 1.02 | 1.2 ms | 4.6 ms |
| 32, adding without a pause | 6.9 | 27 ms | 36 ms |

In the same world with 3 nodes, a write that is sent as its leader is cut off returns after 782 ms at
the median and 946 ms at worst, over 200 cuts.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/commit-protocol](../docs/internals/commit-protocol.md).

### Conflicts and locks

A user who may only read an array gets a *brief* lock, which ends after 5 s. The writers that it has stopped go before
the next brief lock.

### Dead callers

Each group lets a lock lapse by itself, so a caller that was only paused may be left with some of its locks, which
breaks their order. After a conflict, an exclusive step therefore asks its gates whether it still holds them. If not, it
releases the rest and queues again.
