# A step's snapshot while its caller is silent

## The problem

A step that only read threw `Conflict` in a [fault run](fault-tests.md#a-read-only-step-that-conflicted). Tests written
before the fix showed two causes, and ruled out a third.

| test | before the fix |
|---|---|
| a caller stops itself after a step's first read, another rewrites the array, and 5 s pass | `Conflict`. A snapshot was first named to nodes after 0.5 to 1 s, so this one had only the 2 s that any old version gets. A named one had 3 s |
| all nodes restart after a checkpoint, while a caller goes on renewing | `kSnapshotLost`. Checkpoints held only current versions |
| all nodes restart with no checkpoint since the write | passed: replaying the log makes the old versions again. We had guessed that any restart lost them |

## Options

| option | why not, or why |
|---|---|
| run the closure again | it has side effects, and the manual says that it runs once |
| keep every old version for minutes | the nightly run would fill its disks |
| pin snapshots in each group's log | survives everything, but costs a sync in every group for each step |
| let the poll take the lease | costs no message, but only leaders know the index, so a failover loses it |
| long leases, and a message that releases one | one lost message keeps garbage for minutes |
| **long leases, and each renewal replaces the caller's whole list** | chosen. Any later renewal repairs a lost one, and short steps release each other's snapshots |

Only the last was built.

## What it costs

A step sends one more message to each node, and doesn't wait for it. Lone loops don't.
The smallest step, which reads one element on 8 local nodes, took 702 to 897 µs with that message and 535 to 562 µs without. Those are
the medians of 3,000 steps, in five alternating runs, on 32 cores at a load of 88, where every wake-up is dear. It has not been measured on an
idle machine. Carrying the lease in the step's first launch would save the message.

A killed program looks like a suspended one, so its snapshot keeps up to one old copy of its arrays for 10 minutes. That
must not make another program fail. So a node that refuses a blob for space drops the leases of silent callers, and a loop that
is refused now always tries once more, a second later. A loop that really is too large therefore runs twice before it fails.

## What went wrong on the way

- A second restart still lost the snapshot. The node had made a checkpoint before it heard the first renewal. Restored versions now count
  as leased for a node's first 3 s. Saving every version in that time was rejected: replaying a hot element makes a hundred
  thousand, each with its patch.
- The first fault run with the fix, seed 203 again, failed: `tarn drain` waited two minutes for its last replica. Its logs were not kept, but a
  test showed a way to that. Leases differ between nodes, so one could keep an old version whose blob it lacked and its peers had deleted, and
  it counted as incomplete until the lease lapsed. A replica now drops such a version once its grace is over.
- A read gave up as soon as one replica lacked a version and the others were silent. That saved a lone loop no time, as a new snapshot needs
  two replicas too. It now waits for a second one.

## What is left

Only [silent callers' leases are on disk](bugs/restart-took-a-paused-snapshot.md).

## Checks

The simulator, with leases of 3 to 30 s, had no violation in 6,000 seeds before the change for missing blobs, or in 4,000 after it. After it,
`fault-test --seed 203 --nodes 4 faults --count 65 --change-every 2` had no violation in 20,598 operations.

`--seed 204 --nodes 5 faults --count 65 --seconds 100` then **failed** for another reason: while one disk was full, three loops failed because a new
worker could not write its caller's time zone to a file. A worker now writes none if the zone is its machine's own, and otherwise reports a
bad disk, so that another node is tried.
The same command then had no violation in 7,946 operations, with one full disk among its faults. Its timing differs from run to run, so that is weak evidence.
