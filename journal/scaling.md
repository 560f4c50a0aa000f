# From 16 nodes to 1,000

Everything here was measured with `bench-scale` and `bench-users` on a 32-core virtual machine that was
also running builds and tests, with a load of 30 to 120. So processor time and counts of messages
decided more than wall time did. [docs/scaling.md](../docs/scaling.md) has the present figures.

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

The first loop still waits out its patience, which is 0.5 s and 5 ms for each node. A shorter one was
not tried: with 1,000 nodes on 32 cores a wrong suspicion replays a whole step.

## Who merges the outcomes

The transport's tree gave the caller 32 messages, but they held all 1,000 outcomes, each with its read
set and partial results. A branch also answered only once all its workers had, so one worker's fault
waited for 30 others. Nodes can't merge partial results, since they never load a user's operator. So the
inner nodes of a launch's tree are workers (`src/worker/relay.hpp`). This was chosen for the bound on
the caller's work. Its effect on the time of an empty loop was within the noise.

Each launch still carries the table of all groups' homes, so a loop's work grows with the square of the
nodes. In a profile of tiny loops on 500 nodes, the workers' largest costs outside the kernel were
allocating and freeing that table's entries, and it is now a B-tree. Sending it only once for each
workspace was not built, because a loop outside a step has a workspace of its own.

## Scattered reads

On 200 nodes the medium run's lookups made 1.02 million arrivals of read requests at nodes, counting
each step through the grid. Allowing 512 reads under way for each node, rather than 16,384 in all, cut
that to 0.32 million. The guess was that the nodes' processor time would fall likewise. It fell from 73 s
to 67 s. A profile showed no single cause: sending on sockets, waking up, and faulting in the pages of
buffers each took a part. The change was dropped, since abandoning iterations keeps 131,072
reads under way anyway.

## Separate machines

The expectation was that local runs had shown the costs. On 32 machines and more, busy workers were also
taken for silent, and steps were replayed. A worker's pings take the same relays and connections as its
reads, and its patience is fixed by the number of nodes. Pings that go direct, or a patience that follows
the measured round trip, have not been tried.

## Latency beside a nightly run

Two changes to scheduling were tried, each beside an unchanged cluster at the same time, with 5 nodes and
20 clients. Neither was kept.

| change | a tiny reduction's median | clients' p99 |
|---|---|---|
| event loops ask the kernel for 0.2 ms slices | 16.8 ms against 18.0 | 17 ms against 15 |
| that, and each worker has a session of its own | 9 to 11 ms against 21 to 23 | 27 to 30 ms against 17 to 18 |

Where the kernel shares cores out by session, the second gives workers a larger share, which they take
from the nodes as well as from other programs.
