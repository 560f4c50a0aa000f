# Routing, from 3 nodes to 1,000

## The problem

A busy node must keep under 100 connections at 1,000 nodes, and scattered reads make every worker call
every other. With two lanes, a connection for each pair is 1,998 a node. Killing or pausing any node may
cost time but must never leave a call hanging.

## Which relays

| option | connections a node at 1,000 | steps | |
|---|---|---|---|
| direct | 1,998 | 1 | arithmetic |
| 32 by 32 grid | 124 | up to 2 | arithmetic; over the limit before any replication |
| 10 by 10 by 10 grid, a connection each way | 108 | 2.7 on average | arithmetic |
| the same, both ways on one connection | 54 | 2.7 on average | counted over all routes; chosen |
| a relay for each rack | depends on the racks | up to 3 | only reasoned about: one node carries a rack's traffic, and a test cluster has no racks |

The grid first took the fewest dimensions that give at most 32 neighbours. With 400 real transports in one
process, each calling all the others on both lanes, a node ended with 38.1 connections on average and
none of the 320,000 calls failed. That test was not run at 1,000 nodes, which needs more open files
than the process was allowed.

On 400 separate machines the relays' work was most of a lookup's cost, so the bound is now 38, which makes 400
nodes a square. That is 1.9 steps for 2.6, and 76 connections for 40, and it leaves room for only 6
[shortcuts](shortcuts.md). The choice rests on that arithmetic: the two were not timed against each other.

Load there also made relays seem silent, and each time every request under way was sent again. A node now doubles
its patience when a relay turns out to have been busy. Counting any bytes from a relay as a sign of life was
rejected, as a relay that can send but not hear would then hold its calls for ever. With this and
[direct pings](silence.md), a paused relay among 400 nodes on 16 busy cores cost one reduction 0.79 s, and the next took 34 ms.
Among 1,000 nodes on 32 idle cores it cost 1.6 s, where it had cost 5.6.

Sharing a connection needs a rule for two nodes that dial each other at once (the lower's is kept) and a
goodbye frame, so that closing the other loses no call.

Replication and blobs go direct, since a relay would double the bytes moved. The cost is that a worker
which reads blobs from everywhere makes its node connect to everywhere, until those connections fall
idle. The limit of 100 holds only while blob reads are mostly local.

## How a reply finds its way back

Both options were only reasoned about. Stateless relays would route a reply by its address, but then
nobody knows which calls a broken connection took with it: the destination still answers pings, and the
caller would have to ask after each call, racing its own request on the other lane. Instead each node
forwards a call as a call of its own. That is a table entry for each step, and a broken connection fails
exactly its own calls. The same entry keeps the request for sending round a silent relay. A 1 KiB call
costs 1.2 µs of CPU over one step and 3.0 µs over three, so the entries cost little.

## Receive buffers

Microseconds of CPU for a call between two nodes on one core, whose receiver holds 128 requests and then
frees them, in three runs of `bench-net` on a busy machine:

| request | malloc | pooled from 32 KiB | pooled from 2 KiB (chosen) |
|---|---|---|---|
| 16 KiB | 15 to 19 | 19 to 20 | 4.8 to 5.0 |
| 100 KiB | 114 to 123 | 47 to 61 | 35 to 47 |
| 512 KiB | 536 to 756 | 211 to 285 | 198 to 279 |

The first guess was that malloc is good enough below 32 KiB. It was wrong by almost four times; the
likely cause is that glibc trims its heap when a burst is freed, and the next burst faults the pages in
again.

That pool had a shelf for each of four sizes to a doubling. In a medium nightly run the nodes still spent 1.6
core-seconds faulting pages in, since blobs come in all sizes and each shelf grew to its own peak. Now all sizes are
cut from the same 2 MiB chunks, by best fit. In five profiles on a busy virtual machine the nodes' share was 0.06,
0.08, 1.5, 2.3 and 2.3 core-seconds. The likely cause of the spread is that its host takes back freed memory, so
that the first touch of a page is sometimes very dear.

## Other things found

- Asio does not mark its sockets close-on-exec, and a node starts workers, so sockets are made by hand.
- toml++ 3.3 aborts on an assertion for some malformed input. A test that puts a stray byte at every
  position of a good file found it. With its assertions off it refuses those files properly.

## Finding a way round a cut link

A node sends a full ping to a peer that it has sent something and not heard for 0.3 to 0.5 s. After 0.4 s more the peer is
*silent*. A peer that answers again within 2 s was only busy, and the node then waits twice as long for all its
peers, up to 1.6 s for a while.

The node then pings a silent peer through two third nodes, best on other machines. While that fails, and the cluster has no grid, it tries others in turn, six a second at first,
as there may be only one that reaches both. If an answer comes that way, and
none comes directly within four of its round trips (at least 0.1 s), that node becomes the *detour*:

1. The node closes its connections to the peer, and has its workers close their shortcuts there. Calls that were on
   a shortcut or for a worker are sent again, and the others fail with `kUnreachable`.
2. All traffic for the peer takes the detour, replication and blobs too. The peer is told, and checks its own way back.
3. The node goes on pinging directly twice a second, and the first answer ends the detour.

In a grid, a node that finds most of its peers' machines silent, and three at least, searches for each only every 10 s. Such a cluster is likelier to be starting or
overloaded than cut, and searches would add to its connections. But it begins at once with one a second of those that it used to hear, and seeks all if any has a detour.
A search in a grid also tries the peer's own detour to this node, or else another peer's. A new peer takes the detour of another node of its machine at once, unless one there is answering.

A client does the same for its own links, if the cluster has several machines.

A client also goes round a link that is only late, which nodes can't see. Twice a second it times one call to each node in use. If that takes over 0.15 s,
it pings the node. If the ping is as slow, it races later pings against ones through a third node. That way wins if it takes under half of
what is left of the direct time after 0.15 s. After two wins new calls take it, until it loses twice or fails. No connection is closed.

## Bounds on queues and connections

| what | limit | past it |
|---|---|---|
| a request or reply | 1 GiB | the call fails with `kLimit` |
| a link's queue, for a one-way message | 64 MiB | the message is dropped |
| a link's queue, for a call | 1 GiB | the call fails with `kUnreachable` |
| a link's queue, for a reply | 4 GiB | the connection is closed |
| uploads that a node has read and not answered | a sixteenth of `memory`, within 8 to 128 MiB | it stops reading their senders' bulk links |
| spare buffers in a node | a 32nd of `memory`, within 2 to 64 MiB | they go back to the system |
| a handshake message | 500 bytes | the connection is closed |
| handshakes under way at a node | 256 | new ones wait; the oldest is dropped after 0.5 s |
| connecting; a handshake | 2.5 s; 30 s | calls fail with `kUnreachable` |
| a node's failed attempts in a row to connect to a peer | 3 | it pauses between attempts, 10 ms longer each time and at most 0.5 s, and calls fail meanwhile. A connection from that peer ends the pause |
| no acknowledgement from another machine | 10 s, or 2 s on a shortcut | the connection is closed |

After a cut of under 10 s heals, a connection that had no detour resumes at TCP's next retransmission, which can be a few
seconds away.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/network](../docs/internals/network.md).

### Cut links

A node that hasn't heard from a peer for about 0.8 s pings it through other nodes. If an answer comes only that way, all
traffic for the peer takes that *detour*, until a direct ping is answered again. Clients do the same, and also go around
a link that is much slower than a way through another node.

Some of these pings are larger than an Ethernet packet, so a link that loses only large packets counts as cut. So does
one whose control lane is stuck for 2 s while others answer. Bulk connections use jumbo frames if their handshake
shows that those arrive.

A node that has lost all other machines is *cut off*, and tells its programs so.

### Large clusters

Beyond 64 nodes, the nodes form a *grid* in which each has at most 38 neighbours, and calls are relayed along its axes.
A call takes about two hops among 400 nodes, and under three among 1,000. A silent relay is avoided. Replication and
blobs always go directly. A program that finds a node late has its neighbours warned, so that they go around it early.
