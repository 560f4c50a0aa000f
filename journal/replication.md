# Replication and the shared log

Real times are from one 32-core virtual machine that other builds were using (load about 16), so they
are rough. Simulated times use 0.2 ms a message and 0.4 ms a sync. The protocol and its argument are in
`docs/internals/replication.md`.

## How a restarted replica returns

A rolled-back disk looks valid and has forgotten votes and acknowledgements. These options were
reasoned about, not measured.

| option | why not, or why |
|---|---|
| rejoin under a new identity | every restart becomes two changes of members, and needs a live majority, so a power cut needs a second mechanism |
| ask the leader | it may have been deposed |
| ask a majority that includes the leader | enough for three voters. With five, a forgotten vote can still complete an election that none of those asked has heard of |
| always wait for every voter | safe, but a catalog of five could not take a restart while one node is down |
| crash vectors | need ordered incarnation numbers, which a rolled-back disk can't supply without a further round |
| survey, floor and stamps | chosen: one path for new groups, empty disks, corruption, new learners and power cuts |

Stamps cost a new leader a round trip or two. The design asked that a replica not vote before it has
caught up. After a power cut somebody must name the best replica, and we use the ordinary vote for that,
held to the floor, rather than write a second way to copy logs. Such a replica refuses every candidate
that it would refuse after catching up.

We first barred a restarted replica from voting in the surveyed term. Removing the bar failed no test,
and on a second look stamps and pre-votes make it needless, so it went.

## What the seeded runs found

None was a wrong answer. All but the third stopped a group for good.

- The floor included a learner's uncommitted entries, which no electable replica could reach.
- A recovering replica's timer did not run, so it stayed loyal to a dead leader.
- Removing a voter raised the commit index after entries were applied and before they were trimmed. An
  invariant stopped the node.
- The floor included the log of a node that reported and then left for good, which defeated
  `tarn recover`. The whole-store simulator found this one.

Nine bugs were planted by hand, and each fails a test: acknowledging before the sync (on a follower, and
on the leader), reading without a round, ignoring the floor, trusting an intact log, trusting one
source, never changing stamps, committing an old term's entry by counting, and counting a replica that
is recovering. The last two passed until scripted tests were added. The 200 default seeds miss the last
three, so random faults alone would not have been enough.

## Elections

Simulated time from the fault to the next acknowledged write, over 1,000 seeds each, in ms:

| fault | voters | ticks in step: median, worst | out of step: median, worst |
|---|---|---|---|
| leader killed | 3 | 661, 1,171 | 621, 861 |
| leader killed | 5 | 661, 1,741 | 622, 882 |
| leader can send but not receive | 3 | 821, 1,191 | 808, 1,101 |
| leader can send but not receive | 5 | 821, 1,641 | 791, 1,151 |

We expected ranks alone to prevent split votes. They don't once two voters are retrying on the same
tick, so each node now starts its timer at a random phase. A new cluster, or one that lost power, serves
within 31 ms.

## The log

One 4 KiB write and `fdatasync`, median of 400, interleaved:

| where | µs |
|---|---|
| appended, direct | 317 |
| into `fallocate`d space, direct | 243 |
| over written zeros, buffered | 209 |
| over written zeros, direct | 162 |

So the log overwrites, with direct writes. Filling whole segments ahead would cost 1,000 idle nodes
8 GiB, so a file grows by zeros in doubling steps and is then reused. Snapshots are records of the log
rather than files of their own (reasoned only): there is one thing to sync, check and reclaim, and any
prefix of the log is a past state. The price is that a large snapshot delays the commits behind it.

`./run bench replication`, with three replicas sharing one disk:

| operation | in flight | a second | median µs |
|---|---|---|---|
| commit 100 B | 1 | 1,792 | 506 |
| commit 100 B | 64 | 98,368 | 612 |
| commit 100 B | 4,096 | 309,868 | 11,959 |
| commit 64 KiB | 64 | 2,735 | 16,891 |
| read | 1 | 19,150 | 45 |
| read | 1,024 | 2,373,651 | 400 |

In a run at load 68, while others were using the disk too, a lone commit took 13.6 ms.

## Idling

An idle node with 12 replicas and two peers used 0.2 to 0.4% of a core. Sending replies with the
follower's own heartbeats halved the messages, but the saving was lost in the noise (0.32% before, 0.25
and 0.32% after). The profile is flat and half in the kernel: the cost is that of waking up, which takes
a bare sleeping process 80 µs here. Only a longer tick or letting idle groups fall silent would lower
it, and both delay the first failover, so neither is done.

## Delays that save messages

**Lingering.** Only the followers that a majority needs are sent an entry or a round at once. The rest,
and news of a commit, wait up to 2 ms for company. A follower that gets entries which are committed already
saves them with its node's next sync, or 2 ms later. A needed follower that the others overtake changes
places with one of them, so a slow or dead one delays a single write. A batch of 256 KiB never lingers.

**Resting.** After 20 ticks with no write, read or missed heartbeat in any of its groups, a node's
ticks take 300 ms, which halves its heartbeats. A follower returns to short ticks at its third silent
one, so a resting leader that is lost is replaced at most 450 ms later than a busy one.

## The rest of the safety argument

[The argument](../docs/internals/replication.md#why-this-is-safe) also holds while members change. A majority of one membership meets every majority of the next, so a
replica whose members are out of date is told of newer ones, and is judged by those. That holds into and out of a swap too, whose majorities contain one of the old
voters and one of the new. A swap may end either way, but a leader commits under it before it ends it, which rules out an earlier leader's other ending.

The floor may be an uncommitted entry that its only holder then loses, so the returning replica keeps asking and takes the
lowest floor of any sufficient set of reports. A learner reports only its committed entries, since it
can't be elected.

## Telling two histories apart

**Excerpts.** Queries and reports carry an *excerpt*: the end of the log, with checksums of its last commands (`excerpt.hpp`). Two logs
*contradict* each other if they have different entries at one index and term. A report that contradicts the replica's log is ignored, and
a tombstone of another history is not reported. A replica gives up its log, and starts again as an empty one, if:

- most of its voters contradict it;
- most trusted voters lack what it has committed; or
- most voters of another membership that includes it contradict it. This covers a replica whose own voters don't exist in the present
  history. Each of its own voters must then contradict it, or have no log.

**Strangers.** A group that has moved since the backup has two majorities, and a replica that is in both must help only one to resume. A
*stranger* is a node that asks it for a report, has a longer log, and is in no membership that it knows of.

- If a stranger asks first, the replica's reports say that the group has got further, so its old voters wait for the longer log.
- If most of its voters have asked first, it doesn't answer strangers until the group commits in a new term, which contradicts their logs.
  It waits 40 ticks at most, as it may merely have lagged, and its voters may be gone.

After an accepted loss, these rules keep the new epoch apart from the lost one:

- A voter that recovered by that word says so in its pre-vote, and the candidate then begins a later epoch.
  The new log is thus more up to date than the lost one, and none of its entries is taken for a lost one.
- A follower whose last commit is of an earlier epoch than its leader goes on only if the leader's log is
  shown to hold that commit. Otherwise it asks for a snapshot, which replaces all that it has.
- Each epoch begins an era, so a snapshot of lost entries can't be read.
- A group that begins again may draw a lower epoch than it had. So a log of a later epoch prevails over another only if it has been through
  the other's epoch, and agrees with it up to the loss. Otherwise the two contradict each other.
- The best log may be on a learner, or on a replica whose voters have left. The command then has that replica log new voters: itself and the map's.
  The others accept the loss only once they have heard of that.
- A group that has lost its prepared part of a commit says so. The recording group then aborts. A commit that has taken over a second
  also waits to hear that from the others.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/replication](../docs/internals/replication.md).

### Returning replicas

| condition | meaning |
|---|---|
| *trusted* | The replica has caught up since it started, or the operator has vouched for it with `tarn recover`. |
| *intact* | It restarted with a log that looks whole, is a first replica of a new cluster, or has merely missed a split. |
| *copied* | Its log looks whole, but it has not caught up in this folder. |
| *damaged* | Its log has a gap, or it has never caught up, or the node holds no replica. |

### What no design can see

To log each commit before it is acknowledged would not end the second row. A write can't wait for all three voters, so C may be
the one that it didn't wait for.

### The shared log

The log is a series of *frames*, in files of 8 MiB named `log.*`. A frame holds all the records that arrived during the
previous sync. It fills whole pages, has a sequence number and checksums, and takes one direct write and one sync.

A record holds new entries, a tombstone, a copy of the node's mark or map, or a *checkpoint*. A checkpoint is a group's
whole state, and makes its earlier records obsolete. When the log has grown to about twice the size of all checkpoints,
the groups in its oldest file write new ones, and that file is reused. Stored formats
lists the versions.

| fault | response |
|---|---|
| The last frame is torn. | It is dropped. At worst that is a rollback, which the rules above cover. |
| An earlier frame is corrupt. | Replicas with no later checkpoint are damaged. |
| The disk is full. | Nothing more is acknowledged until the frame fits. |
| A sync fails. | Nothing more is acknowledged until the node restarts. |
| A file is unreadable, has an unknown version, or is not named in `log-list`. | The node doesn't start. |
