# Taking the nodes out of the way

## The problem

In a medium nightly run, nodes and workers' network threads took 21 of 90 core-seconds. A message between workers
made three socket hops and woke two nodes. Counted at the nodes, a run has only about 45,000 requests, but they carry
6.7 GB: 1.5 of blobs from workers to their nodes, 3.0 of copies between nodes, and 2.2 between workers, of which half
is halos. In the nodes' 12.8 core-seconds, sending on TCP took 3.3, on local sockets 2.6, and receiving on those 2.4.

## Options

| option | hops between workers | |
|---|---|---|
| memory shared between a worker and its node | 3, two of them without copies | only reasoned about. All the wake-ups stay, and the node's thread still encrypts every byte. A node can't trust bytes that a worker may change, so it would copy a blob before checking it |
| workers listen and dial | 1 | only reasoned about. They would need sockets of their own, and a key |
| **nodes dial, and hand the connection over** | 1 | chosen: commit d877f60 |

With shortcuts the nodes fell from 12.8 to 6.8 core-seconds, and the workers' network threads rose from 10.0 to 12.5,
in single profiles on a busy machine. Over half of the latter was serving reads, which has since left that thread.
A lone 64-byte call between workers fell from 56 to 20 µs of CPU, and one of 512 KiB from 685 to 259, though
the later run was also up to a third quicker between nodes, where nothing had changed.

Afterwards the hop from a worker to its node cost 0.8 core-seconds, of which the node's copy would stay. So shared
memory could gain about 0.6 more, or 1% of the run, and it was not built.

At commit 1e7c262, in six runs on an idle machine, nodes took 4.2 to 4.8 core-seconds and workers' network threads 4.2
to 5.3. The aim for both together was 5, and it is missed. No one symbol stands out: what is left is TCP itself, and code
that runs with cold caches after each wake-up.

## Decisions within it

- **A shortcut is earned, and nothing waits for one.** Connecting every pair at the start would cost a short program
  240 handshakes on 16 nodes, and is impossible on 1,000.
- **TLS starts after the handover.** A session can't move between processes, but its pre-shared key can, and that key
  is already derived for one connection.
- **Pings keep to the nodes.** Otherwise a worker whose node is paused would seem well, while it can't read or save.
- **A broken shortcut fails nothing.** Only a node knows why its worker ended, so the calls are sent again that way.

Two holes showed on reading the design again, before it landed. A TCP socket that has been reset can be connected
afresh by a send with `MSG_FASTOPEN`, so the filter now refuses that flag, and `setsockopt` altogether. And the operator
may call any user's worker, but a shortcut serves both directions, so two workers must have the very same user.

## What made no difference

The guess was that wake-ups in the middle of large messages, cold socket buffers or paced packets were much of the
rest. These are core-seconds in TCP's send and receive calls, summed over nodes and workers, in one medium run each on
a busy machine. Runs differ by more than the rows do, so none was kept.

| on loopback | core-seconds |
|---|---|
| the system's defaults, with BBR | 3.3 |
| Reno | 3.5 |
| Reno, and no wake-up until 256 KiB of a payload has come | 3.3 |
| Reno, with buffers of 256 KiB | 3.4 |
| Reno, with buffers of 2 MiB | 3.0 |

Splicing a sender's pages into the socket would save one copy, and was not built. A page would have to stay unchanged
until the peer had read it, even after the connection closed, and traffic between machines is encrypted anyway.

## More than one thread

One thread copied and encrypted all of a node's traffic. Two ways to spread that were considered.

| option | |
|---|---|
| several event loops, each with some of the links | only reasoned about. Every small message would cross threads twice, and queues between the loops would need their own flow control |
| **one loop, which lends a link's large turns to a pool** | chosen. Small messages cost what they did, and a link has one turn under way, so nothing queues. One link is still held to one core |

The rates are [below](#rates). The first version reached only 1.15 GB/s with eight
movers. A profile showed that they hardly read at all: a turn was thought large only if the one before had been cut
short, and most end with their frame.

## Rates

`build/bin/bench-net` has two nodes and their workers in one process. These figures are from one run on an AMD
EPYC virtual machine that was busy with other work, so that they mostly shared one core. They are microseconds of CPU
for a whole call, summed over both ends, with 64 calls in flight unless stated. The workers have a shortcut.

| request | node to node | with TLS | worker to worker | with TLS |
|---|---|---|---|---|
| 64 B, one at a time | 19 | 28 | 20 | 27 |
| 1 KiB | 1.0 | 2.1 | 1.0 | 2.2 |
| 16 KiB | 4.7 | 23 | 7.3 | 21 |
| 100 KiB | 36 | 103 | 46 | 127 |
| 512 KiB | 267 | 637 | 259 | 638 |

Its last lines give what one node can exchange with eight others under TLS. This is one run on an idle AMD EPYC
with 32 cores.

| the node's `threads` | movers | GB/s each way |
|---|---|---|
| 1 | 0 | 0.72 |
| 4 | 2 | 1.20 |
| 16 | 8 | 3.34 |

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/network](../docs/internals/network.md).

### Shortcuts

A worker can't open connections, so a call to another worker passes through both their nodes. Once two workers have
exchanged eight calls, 32 small parcels or 256 KiB, their nodes open a *shortcut* for them: they make a connection, and hand its ends to
the workers. A program's caller gets shortcuts too. A node gives one for each MiB of its memory, from 128 to 8,192, so
in a large scattered loop all workers are linked directly.

No call waits for a shortcut, and if one breaks, its calls are sent again through the nodes. Pings still go through the
nodes, so a worker whose node is paused counts as silent.
