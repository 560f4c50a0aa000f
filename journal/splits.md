# Splitting groups

## The problem

A cluster had two groups for each founding node, for ever. Grown from 4 nodes to 48, 8 nodes computed and 24 stored nothing. Doubling a layout's
`groups_per_share` cuts each of its groups exactly in two, so stored arrays need not change. What was open was how a group becomes several while five promises hold.

## Options

These were weighed on paper, and only the last was built.

| design | why not |
|---|---|
| add empty groups, for new arrays only | old arrays, which are the large ones, stay on the founders' groups, and new arrays can't lie beside them |
| split one group at a time, and let the parent keep its ID and half its blocks | an ID then means different blocks at different times, so every request must carry a depth. One caller that gave the wrong one would read zeros from a group that no longer has the block. And a wide step is refused by each split in turn: 90 times on the way from 3 nodes to 48 |
| the same, in the order of linear hashing | one number describes it, but a group with no majority holds up all later ones |
| **retire all groups at once, into a tier of new IDs** | it leaves idle groups behind: 6 beside 96 after one step from 3 nodes to 48, and nearly as many as are in use after growth by doublings |

With new IDs no message changed, and a stale caller can't be given a wrong answer by any mistake in the caller. Call records, names and gates stay where they are,
so none is copied. The catalog decides first, and each group follows when it can, so there is no moment at which all must be up.

A step that is cut off is replayed, by the path that a lost snapshot takes. Saving it again without a replay would need workers to sort their blocks by the new tier, and
to upload again those that they have let go. It would save one step a few times in a cluster's life.

## What the simulator found

| mistake | how it showed | cure |
|---|---|---|
| the parent forgot its children once most voters had them | the third voter then got its replica as a *damaged* one. One rolled-back disk made two, and the child waited for an operator | births stay in the parent's state for good, without their states |
| a birth took the parent's present condition | a replica becomes intact as the snapshot that repairs it is installed, so two emptied disks passed for intact ones, and a saved counter read as 0 after an accepted loss | it takes the condition with which the parent's replica started |
| the end of a split was proposed again at once when the catalog's disk was full | a loop with no pause. The end of a move had the same | both pause |

## Old arrays

The first real growth from 3 nodes to 48 left an old array on 35 of them. A deal cuts each round by itself, so a run of 8 cells that is cut 32 ways gave the same 8 heirs
a cell in every round. Each round now permutes the heirs. The table gives the fullest group over the mean, after a split into 16.

| array | planned for | cells | before | after |
|---|---|---|---|---|
| 100 x 36,000 x 72,000 | 3 nodes | 19,881 | 1.15 | 1.01 |
| | 12 | 19,881 | 4.02 | 1.02 |
| 40 x 5,120 x 10,240 | 3 | 400 | 4.08 | 1.20 |
| 4,096 x 8,192 | 3 | 256 | 4.12 | 1.50 |
| 40 x 1,280 x 2,560 | 3 | 50 | 1.92 | 1.92 |
| 365 x 721 x 1,440 | 3 | 6 | 16.7 | 16.7 |

The last is an equal cut, whose cells are whole parts of groups. Splits now cut such cells into columns of blocks. That array has 23, and so reaches up to 23 groups where it had reached 3.

## Moves

Four moves at once in the whole cluster became four to each node. A plan for 400 machines that have lost a rack of 40 starts all its 240 copies at once.

Each change of members made a replica search its peers for uploads, and then wait two seconds before it copied them. Under steady writes a move took 3 to 8 s
whatever its size. It now copies them at once.

A taker prefers groups whose other replicas are its peers already. With two groups for each node, 1.0% of the pairs of 400 machines then stop a group, whether the
cluster grew from 3 at once or through 12, 48 and 100. A founded cluster has 1.0% too.

Copying was capped at 128 MiB/s, which is too much for a busy hard disk and too little for an idle fast one. It now works and rests in turn, which takes a fixed
part of whatever is slowest.

## What growing costs

These are from `./run bench growth PART`, with all nodes on four cores that other work shared. So the times are rough.

| part | what happens | result |
|---|---|---|
| `grown` | 3 nodes become 48, beside a program that writes elements | The longest write took 33 to 133 ms in three runs. The fullest node had 1.25 times the mean of the old arrays |
| `grown --lat 512 --lon 1280` | the nightly run there, and on a cluster founded on 48 | 4.0 to 5.5 s, against 4.0 to 5.3 |
| `rebuilt --lat 512 --lon 1280` | one of 6 nodes gets an empty disk, which can write 1 GB/s | It is `up` with 594 MiB after 4.3 s. Beside nightly runs it copies 86 MiB/s, and their median rises by 29% |
| `restarted --nodes 6 --lat 512 --lon 1280 --cycles 8` | all restart in turn | That takes 4 s, and adds 2 s to a run of 3.4 s |

While a machine is down, the others share its work. By the count of `./run bench homes`, the busiest then has 1.09 times its usual part of the nightly run's field
on 12 machines, and 1.05 times on 48 or 400.

## Suspicions that were unfounded

| suspicion | what showed that |
|---|---|
| moving two replicas puts a majority in one rack | `catalog.Reshaper.NoStepOfAnyMoveBetweenThreeRacksHasAMajorityInOne` tries every move among four racks |
| a copy of 16,384 arrays outlasts its drafts' 60 s | With one block each, it took 0.4 s on three nodes |
| blobs stay after every array was removed | They are the drafts of copies whose programs were killed. After 60 kills of `tarn cp`, the last went within 100 s |

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/splits](../docs/internals/splits.md).

### Tiers

Each block goes to one child, with its old versions. Locks and the lists of dropped, cloned and doubted arrays
are copied to every child. The outcomes of calls stay in the parent, so a repeated call is still applied only once.
The gates of locks stay in the first tier. Each retired group moves to the nodes of one group that has
its blocks, so no failure stops a retired group alone.

### The protocol

- The parent logs `EndSplit` once all voters of each child have its log, and most have its blobs. That may take a move
  off a full or dead node. Until then, the parent's checkpoints include the children's first states. So a voter that
  has skipped the entry gets the children in the same step in which it gives up the parent's blocks.

Until step 5, the catalog tells a parent of a removal first, and its children only if the parent has retired. Otherwise
they inherit the news.

A child's replica is trusted from the start if the entry was committed after its
node last started, because no earlier incarnation can have promised anything for it. So a split goes on with one voter
down. If the parent's replica is being repaired, its children may have been lost too, and they start as damaged. The
parent is stored as whole only after that.

A node that has missed a split may hear from a child first. If its replica of the parent is whole, the child starts as
intact.

### After a loss

A parent that has gone back to before a finished split learns of the split with the list of doubts, so
before it serves. It then retires without children, and keeps its blocks until step 6. If no
disk has a child's log, `tarn recover --accept-loss` begins the child with those blocks. So a node keeps a replica that
has missed a split until all the children serve without it.
