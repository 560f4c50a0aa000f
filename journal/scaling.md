# From 16 nodes to 1,000

Everything here was measured with `bench-scale` and `bench-users` on a 32-core virtual machine that was
also running builds and tests, with a load of 30 to 120. So processor time and counts of messages
decided more than wall time did. [Performance](../docs/performance.md) has the present figures.

## Idle heartbeats

An idle node may take 0.3% of a core. On 1,000 nodes the median was 0.35%, and the most 0.53%. An idle
node does little but tick every 150 ms and exchange a message with each of four peers.

| option | idle node | |
|---|---|---|
| a tick of 150 ms | 0.35% | |
| 300 ms after 3 s without work (chosen) | 0.18% | a few lines; no message changes |
| groups that go silent, and wake when a client asks | not built | a dead leader of a silent group is found only by a client, and every request that a follower refuses must wake it |

Timeouts count ticks, so slow ticks would double the time to replace a leader. A follower therefore
returns to short ticks at its third silent one. A simulated test holds 150 resting groups to the same
1.5 s as busy ones.

## A paused node

A program suspected a silent node for two seconds, and then gave it work again. With one node of 200
paused, reductions that took 7 ms therefore took 2.6 s every few seconds. A node now stays suspect until
it answers a probe that no loop waits for, and the slowest of 21 later reductions took 26 ms.

How long the first loop waits is in [silence.md](silence.md).

## Who merges the outcomes

The transport's tree gave the caller 32 messages, but they held all 1,000 outcomes, each with its read
set and partial results. A branch also answered only once all its workers had, so one worker's fault
waited for 30 others. Nodes can't merge partial results, since they never load a user's operator. So the
inner nodes of a launch's tree are workers (`src/worker/relay.hpp`). This was chosen for the bound on
the caller's work. Its effect on the time of an empty loop was within the noise.

Each launch carried the table of all groups' homes, so a loop's work grew with the square of the nodes. On 400
nodes, decoding and freeing it and the table of runners, as B-trees, were the workers' largest costs outside the
kernel. Both are now flat, and the homes go only with a workspace's first launch. The gain was not timed.

## Scattered reads

On 200 nodes the medium run's lookups made 1.02 million arrivals of read requests at nodes, counting
each step through the grid. Allowing 512 reads under way for each node, rather than 16,384 in all, cut
that to 0.32 million. The guess was that the nodes' processor time would fall likewise. It fell from 73 s
to 67 s. A profile showed no single cause: sending on sockets, waking up, and faulting in the pages of
buffers each took a part. The change was dropped, since abandoning iterations keeps 131,072
reads under way anyway.

## Hot blocks among hundreds of nodes

The patch phase took 129 s on 1,000 nodes and 17 s on 400 machines. On 200 local nodes its report showed 88% of the
calls going to their owners, 9 blocks copied, and a round trip of 93 ms. A copy's price included that round trip,
which was mostly queueing at the hot owners. So the worse the hot spot, the dearer the cure seemed.

The model touches no clock, so 400 of them were fed the nightly's calls of 3 µs, with no replies. This is the busiest
node's time over an even share:

| | round trip of 0.3 ms | of 30 ms |
|---|---|---|
| as it was | 3.4 | 13.7 |
| no round trip in a copy's price, and only the least one elsewhere | | 3.0 |
| and an owner's demand speaks for its blocks (chosen) | | 2.1 |

The last step, applied on 8 nodes too, doubled the copies there and balanced worse. It now applies only when
waiting for every caller to see a block again would cost more than the copy. With this and
[no false silences](silence.md), that patch phase on 200 local nodes fell from 18.5 to 3.2 s.

Light iterations have since gone by a plan from a shared sample. On 128 machines their patches still took 3.3 s.
The trial round found its blocks cold, so its calls seemed heavy, and 44% of the calls left the plan. Judging only
after a round, and having holders pass copies on, gave 1.3 to 1.6 s, though other changes came in between.

Two guesses were wrong:

- **That slow machines set the pace**, and a plan should weigh them. A timed loop showed that most machines are the
  slow kind, so weights would gain little. It was not built.
- **That chance differences between two loops' samples caused the second loop's copies.** Keeping a block with its
  holders unless one was clearly overloaded left 6.5 GB copied in the columns on 400 machines, against 5.4 to 6.3,
  and the run at 16.6 to 17.0 s against 17.6 to 17.8. It was dropped, and the cause is not known.

## Latency beside a nightly run

Two changes to scheduling were tried, each beside an unchanged cluster at the same time, with 5 nodes and
20 clients. Neither was kept.

| change | a tiny reduction's median | clients' p99 |
|---|---|---|
| event loops ask the kernel for 0.2 ms slices | 16.8 ms against 18.0 | 17 ms against 15 |
| that, and each worker has a session of its own | 9 to 11 ms against 21 to 23 | 27 to 30 ms against 17 to 18 |

Where the kernel shares cores out by session, the second gives workers a larger share, which they take
from the nodes as well as from other programs.
