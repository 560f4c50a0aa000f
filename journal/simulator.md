# Checking the store in a simulator

## How to check a history

The promises span element operations, commits and snapshots of the same cells, with blind writes and
calls whose outcome is never learned.

| option | finding |
|---|---|
| A checker for each promise | Only reasoned about. None sees a fault that spans two kinds of operation, such as a blob that covers an element write |
| A dependency graph inferred from unique values | Only reasoned about. It takes polynomial time, but blind writes hide their order, so it misses some violations |
| Search for a serial order of everything | Complete, and exponential at worst. With three shortcuts, 20,000 operations, about 5 at a time, were passed and then failed in 75 ms together |

The search was chosen. Its shortcuts are to place a satisfied reader at once, to try only operations
entangled with the most urgent one, and to leave an unknown single-cell write until somebody needs it.
The third was wrong at first: an addition needs an earlier write without ever reading it. A comparison
with brute force on random small histories found that in its 1,897th case, and is now a test.

## Bugs that it found in the store

None gave a wrong answer. The rates are from the runs in which each first showed.

| symptom | rate | cause | fix |
|---|---|---|---|
| A dead node was never replaced | 2 in 100 | The new replica waited for an abandoned upload that its peers had deleted, as the dead node never said that it lacked it | Give it up once all members but one lack it |
| Blobs stayed for good on a node that had left their group | 2 in 100 | A crash undid their deletion, and the group was no longer listed anywhere | The search for departed groups includes those with blobs |
| A node stopped on a broken invariant | 1 in 1,000 | Removing a voter raised the commit index between applying and trimming, so unapplied entries were trimmed | Never trim what is not applied |
| A group never elected a leader | 1 in 1,000 | Recovering replicas did not count ticks, so they stayed loyal to a leader that was gone | Their loyalty lapses too |
| Every voter stayed in recovery | 1 in 1,000 | They waited to reach an uncommitted entry that only a learner held | A learner reports only what is committed |
| `tarn recover` did not resume a group | 2 in 30,000 | The others waited to reach the log of a node that had reported and then died | Wait only for the lowest sufficient majority |
| Every new client's writes were refused after clocks were mended | 1 in 30,000 | A session born and expired while clocks were ahead put the floor on birth times in the future | Keep the set of expired birth times, and not a floor |
| A commit that held its locks was refused, with no fault at all | 1 in 200,000 | A chained commit had prepared a read in one group and waited for the lock in another. Both gave up after the same 3 s | The lock holder waits twice as long. The stall of 3 s remains |

A second sweep of 200,000 seeds, after access control and quieter heartbeats had changed every schedule, found
three more. Two broke safety, and both needed a change of members and a rolled-back disk together.

| symptom | seed at 50c1ab3 | cause | fix |
|---|---|---|---|
| Acknowledged writes were lost | 136389 | A node that had left the group counted as the one log that may be lost, so a stale member and a rolled-back one resumed the group between them | A node that left reports where its log ended (ca85857) |
| A group's log forked | 33411 | A voter was removed once the others had applied the promotion, though one had failed to sync it | Wait until they have saved it (535a2ac) |
| Callers waited for locks for ever | 49327 | A gate's lease lapsed unnoticed and let a second caller through | Waiting callers check their gates (0b76c4f) |

Each has a scripted test that fails without its fix. One clean sweep proves little about the next version: these
turn up about once in 100,000 seeds.

## Bugs that it missed

| bug | found by | why it was missed | fix |
|---|---|---|---|
| A node that left a group forgot its tombstone at the first message from a leader, and for good if it then left again. Seed 136389's lost writes were possible again | reading; then a scripted test, which failed in all three variants | It needs that seed's rare state and a second move back | The tombstone is kept for good, in the log too (6ea2b6d) |
| A caller that only renewed its leases never learned that its groups had moved, and lost its locks | reading; then a scripted test | Losing a lock is allowed in a run with faults, and a move counts as one | A renewal asks for the map (b9c9fb5) |
| A blind patch took the step before it for a stranger, so a third overlapped step conflicted with nobody | the fault test, minutes after 10ed5ad removed the flag that had hidden it | Any unlocked commit was allowed to conflict | Every group is told the caller's own transactions. Some chains now lock first, and 3 of 800 seeds then showed it |

The flag made each blind patch of an overlapped step a dependency. It was rightly judged needless for safety, and
wrongly for progress.

The parts' own seeded tests found some of the replication bugs at about the same time.

## Wrong guesses

- **A follower whose sync has failed shows the bug of seed 33411.** The first scripted test passed with the fix
  removed, because a leader sends no more entries to such a follower. The sync must fail on the promotion itself.
- **Partitions and pauses would expose a leader that reads without confirming.** With that bug planted,
  over 600 seeds showed no stale read. A cut-off leader steps down about when its successor is elected, and
  a paused one hears of the new term as it wakes. It takes a leader that wakes still cut off, and a
  caller that slept too. That is now a fault of its own.
- **A planted bug is caught if some seed fails.** That same bug was at first "caught" by a seed that
  failed in the catalog's expiry, since any change to the code changes every schedule. The script prints
  each violation, so that a reader can see whether it fits the bug.
- **A `compare_exchange` that settles as applied has written.** It may have been applied and not matched.
- **The map stands still once faults end.** Replicas go on moving to even out the load.
- **Nothing is written once the live callers have finished.** A dead caller's `fetch_add` can wait at a
  leader, behind another's prepared commit, for seconds more.

## An operator who spoke only once

Of seeds 0 to 49,999 on dead8b2a, seed 2208 left a group stopped, with nothing lost. **The simulated operator was at fault.** A copied folder had the group's longest log, and another voter had missed the split that made the group.
The operator vouched once for the two originals. That voter's replica was still unborn, so it didn't become trusted, and both then waited for an entry that only the copy had. Neither asked for an operator any more, so none came.

`tarn recover` asks every recovering replica's node, and repeats its word five times a second until the groups serve. Our first guess was that asking the copy made the difference, but repeating is enough by itself.
`SplittingBesideACopy` builds the case, and asks the nodes that the command's own survey picks, with the copy running and with it stopped. The command's loop itself is not in that test.

The simulated operator now repeats its word at a replica that it vouched for, while its group still asks for an operator. That changes the course of 9 of the first 150 seeds. It comes for no group that it would have left alone before, and still never vouches for a disk that may have been rolled back.

## Two mistakes in splits that it missed

`split-hides-record` needs a write that is applied before a split and repeated after it. Callers now stop hearing replies before one growth in four.

`split-ends-early` seldom does harm, since the message that carries `EndSplit` also tells a follower that `Split` is committed. It matters if one voter lacks blobs and another is down. One growth in four now
sets that up, and the run checks the condition itself and does not wait for a loss. Neither change showed a real bug.

## The drills

| drill | what happens | what must hold |
|---|---|---|
| first start, before three runs in ten | the new cluster's nodes start in any order, and are killed at any point, up to six times | the cluster then starts |
| wrong folders | all of a group's nodes, or all nodes, start on empty folders. They get their own back one by one, the group's last | a caller that reads all the while gets the saved value or an error |
| swap | a node is replaced on its machine. After any step a voter fails, or that machine | every cell can be read and written while it is down |
| catalog goes back | an array is created, a key issued and a node drained. Every replica of the catalog is then put back as it was, and all nodes restart | no voter drops its replica, and neither the array's ID nor the key is issued again |
| copies | all nodes, or all but one, start on old copies or empty folders, and are killed at any point. They then get their own back | no replica resumes before that, and no write is lost |
| adopted copies | after a backup, the cluster saves more and adds nodes. The backup is then adopted, perhaps with one store lost | it serves, and no write from after the backup is ever read |
| accepted loss | callers commit to an array in each group. One replica may fall behind, and then two or three disks are emptied. The operator accepts the loss, while nodes are killed | every read gives the last saved write or an error. The arrays of each group that went back refuse until they are accepted, and can then be overwritten. Keys and shares end if the catalog went back |

## What caught each planted bug

| bug | caught by | at seed |
|---|---|---|
| `abort-decided-commit` | the history | 40 |
| `acknowledge-before-sync` | the history | 143 |
| `array-of-another-founding` | the history | 23 |
| `blob-not-synced` | the audit | 0 |
| `blob-not-verified` | a caller | 71 |
| `blob-on-one-replica` | custody | 10 |
| `child-always-trusted` | a drill | 0 |
| `child-without-blobs` | a caller | 0 |
| `commit-without-validating` | the history | 0 |
| `drop-by-the-map` | a drill | 2 |
| `drop-completion-record` | the history | 12 |
| `expired-session-is-new` | the history | 582 |
| `fold-drops-later-writes` | the history | 0 |
| `found-on-empty-folders` | a drill | 64 |
| `founder-forgets` | the audit | 229 |
| `foundings-merge` | a drill | 1 |
| `ids-count-on` | the history | 3 |
| `move-without-blobs` | custody | 1 |
| `name-blob-unseen` | only `store.Custody` | none of the first 14,000 |
| `own-commit-hides-others` | the history | 15 |
| `own-write-hides-another` | the history | 29 |
| `poll-without-majority` | the history | 17 |
| `read-past-prepared` | the history | 0 |
| `read-without-confirming` | the history | 138 |
| `remove-before-promoting` | a drill | 1 |
| `restore-forgets-records` | the history | 0 |
| `retired-group-serves` | the history | 0 |
| `settle-without-recording` | `settle` | 686 |
| `snapshot-in-one-round` | the history | 0 |
| `split-ends-early` | custody | 0 |
| `split-hides-record` | the history | 273 |
| `split-over-prepared` | the history | 77 |
| `up-before-blocks` | a caller | 251 |
| `vote-from-rolled-back-disk` | the audit | 0 |

## The longest run

Seeds 0 to 199,999 lost no write and gave no wrong answer at commit dc72d5e5. Four failed otherwise, and have passed since: one for
[a replica that never caught up](bugs/late-query-shut-a-replica-out.md), and three for [a mistake of the audit's](bugs/audit-asked-a-replica-an-era-behind.md). They take about three core-hours, and at 3c01037 made some 4.6
million faults, 12 million commits and 19 million element operations. The planted bugs' seeds above are those at
which each was last seen caught, and move with the code.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/simulator](../docs/internals/simulator.md).

### A run

After the faults, some runs add a *drill*, which is a scripted mishap of several steps. Drills start nodes on empty
folders or old copies, adopt backups with or without their shares, take the catalog back, fail or empty a disk or a rack at any step of a move or a
split, and split groups on unequally full disks. One accepts a loss, also in mid-split or after undeletes, and checks
that no block is older than a disk that is left.
