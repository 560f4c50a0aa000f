# Who may touch an array

## The problem

Only the catalog knew who owned an array, and it checked only removals. Array IDs count from 1, so any
authenticated client could read or write any array by asking its groups directly. Stamps made it worse:
a block's stamp is the ID of the call that wrote it, so a reader learned a writer's session, and could
close that session's next call before it was made.

## Options

These were reasoned about, not measured.

| option | why not, or why |
|---|---|
| log each array's owner and shares in every group | `create` would need a majority of every group, 2,000 at 1,000 nodes, and not only the catalog's |
| a signed ticket from `open`, sent with each request | changes every message, and a ticket can't be taken back without a clock |
| push the whole table to every node | it grows with the number of arrays |
| **nodes ask the catalog, and cache permissions** | one batched read for each node and array; no message changes |

The check is one transport in front of all the store's services, with a table of the methods that users
may send. A new method is refused to users until somebody writes its rule.

For call IDs, a tag in the session would have cost 16 of its 64 random bits, on which "exactly once"
rests. The user's number went into the top of the sequence number instead, and groups keep records by
session and user.

Quotas count arrays' declared sizes. Counting bytes on disk would need a sum over all nodes, which lags
by seconds at gigabytes a second, and would fail loops halfway.

## What failed

- A node that couldn't reach the catalog first answered `kBusy`. The simulator refused that in 40 of
  its 40 batches of seeds: snapshots and locks ended with a fault that callers take for contention. It is
  now `kNoMajority`, and clients try the other replicas until their deadline.
- A program whose key was revoked crashed at exit, after printing the right error. Stopping its workers
  opened new connections while the exit handlers ran. The crash went once OpenSSL was told not to clean
  up at exit.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/catalog](../docs/internals/catalog.md) and [internals/node](../docs/internals/node.md) and [internals/network](../docs/internals/network.md).

### Named arrays

Many users' arrays may share one array of coordinates. So before the catalog's leader logs an edit that puts coordinates
to use, it has their groups freeze them, as they do a tag. A new leader also freezes all that are already in use.

### Workers

`Supervisor` keeps at most one worker for each program. A caller names its executable by its SHA-256, and uploads it if
the node's cache lacks it. A program's ID includes a hash of its user's name, so nobody else can start a worker under
it. The program keeps that ID for life, and numbers its sets of workers. Each set's address follows from the two, so no late message
reaches the next set.

### Trust

All nodes share the node key. A client's key is an HMAC-SHA-256, under the node key, of its user's name and a generation
number. So nodes need to know only each user's valid generation, and a client's key reveals no other key. Whoever holds
a client's key can pose as a node only to other holders of that same key.
