# The snapshot and commit protocol

## The problem

A loop must read one snapshot across many Raft groups and save its writes in all or none, strictly
serializable with element operations. No promise may rest on a clock, and nothing central may be on the
data path. The protocol is in `docs/internals/commit-protocol.md`.

## Options

All of these were reasoned about, not measured.

| option | verdict |
|---|---|
| a central timestamp oracle | Rejected: every element write and every snapshot would call it. |
| Lamport timestamps | Rejected: a snapshot could hold a later write without an earlier one, if the two writers were ordered out of band. |
| pinning each group lazily, at its first read, and validating at the end | Rejected: bodies would see inconsistent states, and long read-only loops would need locks. |
| merging increments in the state machine | Rejected: applying an entry would have to read blobs. Replay under locks is needed for a node's death anyway. |
| two equal rounds of observations, then two-phase commit with validation | Chosen. A snapshot costs two ReadIndex rounds, or one if nothing has changed since the last. |

## Holes in the first version

These were found by reading the protocol against its messages while building it. Each but the last two has
a test in `tests/blocks`.

| hole | mend |
|---|---|
| A block stamped by an own transaction counted as unchanged. An own blind patch on top of a stranger's write hid that write. | Each block keeps the index of the last foreign change that shows through. |
| An observer waited for a moment with no prepared writer. Transactions on different blocks can overlap for ever. | Later prepares queue behind a request that has waited 50 ms. |
| A commit decision stayed until its caller reported, so for ever if the caller died. | The decision lists its groups, and the recording group finishes the job. |
| Asking to abort a forgotten call would have answered "aborted", though it may have committed. | The answer is a fault. Only a group that still holds the transaction may take it as an abort. |
| Sessions expired by wall clock. One jump forward would forget names, and a named step would be applied twice. One client with a fast clock would raise the birth floor above everybody. | Hours are counted in the log, and a session born in the future is not expired. |
| Names were global, so one user's step could be skipped because another had used its name. | Names are private to each user. |
| A one-entry commit that was turned away counted as not applied, but a delayed copy could still commit. | Conflicts are recorded. After any other refusal the caller has an abort decided. |
| Locks were taken first in "the array's first group", but two scopes may list different groups of one array. | The gate follows from the array's ID. |

Waiting only for the transactions that were prepared when an observation arrived looked like a cheaper
cure for the second hole, and is enough for two rounds. It is wrong for the single round of a one-group
snapshot, which could then hold a write without an earlier, decided but unresolved commit.

The mend for expiry was not enough, as the simulator showed. With both a client's and the leader's
clocks far ahead, one expired session still raised the floor into the future, and new clients were
refused long after the clocks were corrected. A group now keeps a small set of the times at which
expired sessions were born, in place of one floor.

## Keeping old versions of patches

| option | verdict |
|---|---|
| copy the patch for each version | Rejected by reasoning: one element write would cost time and memory in proportion to the patch. |
| undo records, merged as they are collected | Rejected by reasoning: folds and merges both have to rewrite neighbouring records. |
| an append-only list, of which a version is a prefix | Chosen. |

Measured on the state machine alone, three runs on one core of a busy AMD EPYC machine, release build:

| what | result |
|---|---|
| `fetch_add` on one element, with encoding, decoding and collection | 1.4 to 1.7 µs each |
| its history, collected every 5,000 writes with a grace of 20,000 (10,000 writes a second) | 5.2 MB at the peak, 1.6 to 1.7 ms a collection |
| the saved state after a million such writes | 232 bytes |
| committing 100,000 replaced blocks | 0.44 to 0.53 µs and 243 bytes a block |
| checking a claim on 60 million blocks, 10 changed since | 0.11 to 0.16 µs |
| saving a state of 100,000 blocks | 48 to 54 ms, 12.2 MB |

Saving runs on the node's loop. At the target's few thousand blocks a group that is a few milliseconds,
but a group of a million tiny blocks would stall its node for half a second.

## Who waits for whom

A prepare waits briefly for whatever is in its way and is then refused, so prepares can't deadlock. It
is refused within about 10 ms if what is in its way might be waiting for it: a lock, or another caller's
transaction with a lower ID. So of two commits that block each other, one goes on. A caller that has
locked all that it writes doesn't give way.

A user who may only read an array can take only a *brief* lock on it, which the leader drops after 5 s. Followers count that time too, so
a change of leader doesn't lengthen it. Every writer that such a lock has stopped goes before the next brief lock. A new leader that finds
one grants no other for a second, so that those writers can come back. While a brief lock stops a writer at one gate, the writer asks its
later gates to grant none, and so waits for all its arrays' readers at once.

Waiters are served oldest first, at the moment that the entry which clears their way is applied.
Transactions on different blocks can overlap for ever, and would never leave an observer its quiet
moment. So once a request has waited a little for prepared transactions, later prepares that would be
in its way queue behind it. A request that waits for a writer's lock holds nobody back.

## Names and receipts

A name's record lists the arrays that its transaction wrote. Every group drops a removed array, so the
recording group can tell by itself when all are gone. The name has then *lapsed*, and one more commit may take it.
The record of a transaction that wrote nothing lists the arrays that it could have. One later try that has read that record may
take the name, and `caller/library/step_names.cpp` decides whether to. To see replacements, it asks the catalog for the arrays' last 16 names.

In an accepted loss each group goes back by itself, so a name's record may be kept while its writes are lost, or the reverse.
So each group that
is written keeps a *receipt*, from the entry that applies the writes until the array is dropped. A step is skipped only if all the groups that its record lists have theirs, and a
prepare that meets a receipt of its own name is refused. When a block is given up, its array's receipts in that group no longer count.
`settle` of a name fails if the receipts contradict its answer. For a "yes" it asks the listed groups, and passes over any that has no leader for 2 s. For a "no" it asks
every group, but only if the recording group has ever gone back.

## Timings and bounds

`ServiceOptions` holds most of these. Ages are counted in ticks of 500 ms, so a node that was paused
hears the renewals that were waiting for it before anything lapses.

| what | default | at the bound |
|---|---|---|
| grace for a superseded version | 2 s, or 100,000 entries | it is collected unless a leased snapshot sees it |
| lease on a snapshot | 10 minutes, or 3 s on a full disk, where a writer may also end it | its versions are collected |
| lease on a lock or prepared transaction | 3 s | it is released, or decided |
| lease on uploads and staged writes | 15 s | the transaction is aborted in that group |
| a prepared transaction that others wait for | 5 s | the recording group is asked to abort it |
| a commit that its caller has not reported resolved | 2 s | the recording group resolves it |
| a prepare's wait | 250 ms | `kBusy` |
| how long later prepares may pass a waiter | 50 ms | they queue behind it |
| waiters in a group | 4,096 behind locks, 8,192 in all | `kBusy`. A client asks again for an element or a lock, for as long as that lasts |
| one patch | 256 elements and a 32nd of the block | it is folded |
| a group's patches | 524,288 elements, or one for each 4 KiB of `--memory` if that is fewer | the fullest are folded |
| writes in one message | 4 MiB | `kLimit` |
| one transaction's staged writes in a group | 512 MiB | `kLimit` |
| decoded blocks cached on a node | 32 MiB | the least recently used goes; all go after 10 s unused |
| blobs being read on a node | 512 MiB | `kBusy` |

Folding does not hold writers back, so patches can exceed their budget while single writes outrun the disk. Loops then save whole blocks.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/commit-protocol](../docs/internals/commit-protocol.md).

### Element operations

`fetch_add` and `compare_exchange` need the element's old value. So the leader reads that from the blob, and puts it in
the entry with the blob's ID. Replicas use the patch's value if it has one, and otherwise the leader's. If the blob has
been replaced meanwhile, the entry does nothing, and the leader proposes it again.

### Snapshots

To *observe* some arrays, a leader waits until no prepared transaction writes them, and returns the index of the last
entry that changed them. In one *round*, the caller observes every group, with one message to each node. It accepts a
leader's answer if a majority of the group's voters report the same term.

Any replica that has applied an index can serve reads at it. Replicas keep an overwritten version for as long as a
caller holds a *lease* on a snapshot that sees it. The lease outlasts a silent caller by ten minutes, or by 3 s on a
full disk. A node logs the leases of silent callers, so they outlast its restart. Old versions are not replicated, and a replica that no longer has one says so and never gives another. A step
that has lost its snapshot moves to a new one if what it has read is unchanged.

### Conflicts and locks

With `step_async`, a step may begin on the unsaved state of the one before. They share a snapshot and commit in order.
The later step lists the earlier transactions as its own, and their writes don't count as changes. Before it
begins, it asks the groups whether anything else in the snapshot has changed, and if so waits for a new one.

### What a step holds and reads

These add to [reference/steps](../docs/reference/steps.md).

- A step loses its snapshot after 3 seconds of silence if disks fill up, or if all three nodes of a block go down in the first two
  seconds.
- An increment in a plain `for` also counts as a read if it is of a `long double` beyond the reach of two doubles, or gives -0 in
  another rounding mode or by flushing.
- If a `step_async` has read an unsaved step's array and its function then throws, it waits for the saves, and throws their
  failure instead if there is one.
- A block is held whole once it has over 2,048 scattered changes, or a sixteenth of its elements have changed. Changed globals
  count toward what a step keeps in the program.
- A loop fails early for lack of space once a node has put some tens of MiB on disk, and a sample of the iterations shows that it
  needs four times its room. A serial loop, or a reduction with the user's own operator, goes on until the disk is full.
- A deferred step can fail once if a body begins to need global tables of over 1 MiB that its first run did not.
- `TARN_WAIT` must be at least 1. A program that is out of file descriptors is told so once a call has waited 2 seconds for a
  connection.
