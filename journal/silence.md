# Telling a stopped node from a busy one

## The problem

Each call gave up on its worker after 0.5 s plus 5 ms for each node, and the step was replayed. That was wrong
both ways. A paused node cost 0.6 s among 16 and 5.6 s among 1,000. Yet from 32 machines up, busy workers were
given up: on 200 local nodes, one cycle of a 2560 x 5120 nightly run lost workers in its lookups and again in its
patches, which took 21 s and 19 s. The pings took the same relays and queues as the reads, where round trips had
grown to 100 ms on average. So they measured the load, and no patience could be both short and safe.

## Who pings

| option | | |
|---|---|---|
| each call, along its own route | the figures above | kept only as a backstop |
| the same, with a patience that follows the round trip | reasoned | the patience must cover the worst queue, so a pause under load takes seconds to find |
| replication's heartbeats | reasoned | elections take 0.7 to 1.0 s, and say nothing of a node that leads no group |
| the caller pings every node | reasoned | 1,000 connections for each program |
| the caller pings 32 nodes, and each of those a run of others (chosen) | in simulated time, a pause is found within 0.275 s among 16 and 0.425 s among 1,000 | pings are direct, and answered by the node, not its worker |

A deputy only names a late node, and the caller then pings it too. Otherwise a cut between two nodes would have
the caller drop a node and take it back for ever. The watch is separate from launches, because a worker that has
already reported still holds blocks that others wait for.

The limit is four times the slowest recent answer, or four times the median of the present silences, and at least
175 ms. The median matters when a load begins: no slow answer has come yet, but most nodes are late together.

## What a false alarm costs

No limit is safe. When one link was slowed tenfold, its pings queued behind megabytes of data, and the node was
taken for silent in one to two loops of the 4 s that it lasted. The first guess had been that a direct ping waits behind nothing, but
it shares the link. So before acting, the caller asks the other workers whether they have heard from the node
lately. And what it then does depends on what acting costs.

- **A node with no unsaved writes** gets a stand-in at once. The launch is sent again with one more field. That
  needed no second way to gather outcomes, since a worker already answered a repeated launch with its first reply.
- **Any other** is awaited for half of what a replay would take, up to 10 s. If it is gone, that adds at most half
  to the cost. If it was only slow, nothing is lost.

Hedging, with both workers running and the first to finish counted, was only reasoned about. Increments must count
once, so every delivery would need to say which piece made it, and homes could no longer merge them as they
arrive. Instead each worker remembers with whom it has exchanged writes, and any of them can refuse a stand-in.

On 16 machines, a kill during the medium nightly run made it take 5.4 s, and a loss of power 6.5 s. Runs with no
fault took 4.3 to 5.3 s.

Through a pause of 2 s on the shaped test bed, the longest of a stream of loops in one step took 0.21 s, and
0.26 s once the others were asked first. The slow link then gave no alarm, in one run.

The first version lost reads. A worker put the blocks that it had read into its next reply to shipped calls, and
forgot them, so a reply to a node that then got a stand-in took them out of the commit's validation. A review
found this, not a test. Replies now carry the part of a log that the asker has not received.

## Other causes of replays

- A relay that seems silent makes the network send a request again by another route. A repeated loan or save was
  refused, since it must not run twice, and the step was replayed. Now every copy gets the first one's reply.
- The keep-alive messages, which go through the grid, marked a node as suspect after 1 s.
- A node that was passed over stayed out for the rest of its chain, up to 64 steps. Now the next step waits for the
  saves under way, and takes a new workspace.

## Not done

A stopped worker on a live node, or a cut between two nodes that both answer the caller, is found only by a call's
own patience. That was first 3 s or 16 limits, as measured before the launch. With 1,000 nodes on 16 cores, the
lookups' own traffic held pings for over 6 s, and the step was replayed twice. It now also grows with the nodes beyond
100, which is a guess again and not a measurement. A patience that follows the limit during a launch was not built.
A stencil's pass and a single `on` get no stand-in.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md).

### Silent nodes

While a program waits, it pings up to 32 nodes, and each of those watches some of the others. A node is *silent* if it
hasn't answered for four times as long as the slowest recent ping, and for at least 150 ms. A node that reports that it
is cut off, or that the program's worker has stalled, counts as silent too. A node ends a worker that has been paused for 15 s.
A node whose peers go on hearing from it is only late, and falls under the rule for slow nodes.

If the node holds no unsaved writes and has exchanged no work in this launch, another worker, its *stand-in*, takes over
its pieces while the rest carry on. Otherwise the caller waits for half the time that a replay would take, up to 10 s,
and then replays. Each time that such a worker turns out to have been alive, the least wait doubles, from 0.5 s up to 16,
until a step is saved.

### Nodes that can't start a worker

A worker has started once it answers its node. The node reports every failure before that with one reason, `kCannotStart`.
The program then gives the node no work until it has started a worker. It asks for one in the background, at first after half a
second and later every 8 s. A loop fails with the node's error once every node, or 16 of them, has failed it so.
