# Tiny loops and single elements

## The problem

On 16 nodes a tiny read-only loop took 3.4 ms and a saved one 18.5 ms, against aims of 0.3 and 2. One write took
twice its round trips and sync. On the virtual machines used, waking a thread costs about 50 µs, half a round trip,
so the time is counted in wake-ups and syncs. Profiles were flat. In the medium nightly run, the symbols of the
whole store came to about 0.2 of 48 core-seconds, so nothing was changed for its sake.

## What was built

| change | what it saves |
|---|---|
| The caller polls nodes and counts majorities itself (87bd8aa) | One round trip of two, and the messages between leaders and followers. In the `tiny-read` case, nodes' threads now sleep 9,800 times, against 35,700 in the first release |
| A round is judged against what was known before it, own commits included (87bd8aa) | The second round, after the caller's own commit or when it opens another array |
| A save of up to 512 elements is logged as patches (b733790) | An upload, and two syncs on each replica |
| A waiting thread runs the event loop (81a9305) | Two wake-ups for each operation, and a saved loop has six |
| What no majority needs lingers for 2 ms (8236d0b) | Half of a read's messages between nodes, and a third sync that competes with the two that matter |

Each figure is the median of three runs' medians, in ms, on an idle 32-core machine. The first release ran on
another machine of the same kind, where a round trip and a sync were about a fifth slower. The other three columns
were run in turn, at a4a87ed, which also has changes to the network and the workers.

| case | first release | now | without lingering | without running the loop |
|---|---|---|---|---|
| read-only loop, one node | 1.05 | 0.53 | | 0.64 |
| read-only loop, 16 nodes | 3.4 | 1.8 | | 2.2 |
| saved loop, one node | 5.9 | 2.0 | 2.1 | |
| saved loop, 16 nodes | 18.5 | 8.3 | **7.7** | |
| one read | 0.30 | 0.23 | 0.27 | 0.24 |
| one write | 1.11 | 0.69 | 0.74 | 0.72 |
| its p99 | 2.0 | 1.2 | 1.5 | 1.5 |
| one write, from 8 threads | 1.54 | 1.10 | **1.02** | 1.09 |
| 200 clients, p99 | | 6.9 | 7.9 | |
| their reads' p99 | | 4.3 | 6.6 | |
| 200 clients beside a nightly run, p99 | | 15.9 | 18.5 | |

Lingering is a close call. It wins on reads and on tails, and loses about 8% where every node is syncing at once.
The runs of each vary by about as much as that. It was kept because many clients are the commoner load.

## Options that were only reasoned about

| option | verdict |
|---|---|
| Answer a commit once every group has prepared, as the outcome is then implied | It saves the lightest of three phases. But the recording group could no longer abort a dead caller's commit without reaching every other group, so one group's outage would hold up another's blocks |
| Show a resolved commit before its entry is synced, at the index of its prepare | It saves a heavy phase. But replicas would need versions outside their replicated state, and stored indices would change their meaning |
| Sync the log on the node's loop | It saves two wake-ups, and lets a stalled disk silence the node |
| Launch on the last snapshot while the poll is under way | It saves a round trip on an idle cluster. With many nodes on one machine both are bound by the cores, and nothing is saved |
| Take no snapshot until a body reads | It helps only loops that read nothing |

## Wrong guesses

- **The snapshot on 1,000 nodes was slow because it asked 2,000 groups.** With one message a node and none between
  nodes, an empty loop with an array open still takes 72 ms, against 41 without and 70 before. The cost is a second
  pass through 1,000 sleeping processes on 32 cores, whatever the message says.
- **A tiny saved loop was slow because of its three phases.** On one node it had one phase, and waited for a
  blob. On 16 it now seems to be the syncs (not measured apart): two phases reach every node two or three times, and all the nodes share one disk.
- **The simulator covered snapshots after own commits.** A planted bug there was missed. Callers paused after each
  commit, and no array had two blocks in one group. Both are mended. One subtle variant, which needs a single
  delayed message, was still missed in 4,000 seeds, and has a scripted test.

# Small operations in ordinary programs

## The problem

Six of `bench/programs` do many small things, and their cost followed blocks, nodes and threads, not elements.

| what a profile or a reading of the code showed | change |
|---|---|
| A loop that changed three elements of a block made the next copy all of it, on another thread | Change the copy in place, on the loop's thread (382486d) |
| A `get` launched an idle loop on every home, and then fetched whole blocks | One request for just the boxes, with no launch (d8243c3) |
| The caller's loop woke every waiting thread itself, and polled three nodes for each | Other threads do the waking, and polls are shared (2cbf9fd, 793b4b4) |
| A lone loop polled and launched on every node of every open array | Take only the groups that it touched the last time (d8243c3) |
| Closing a workspace was a pass through all its workers | The next launch carries it (793b4b4) |

These are seconds at the large size, with 8 nodes on an idle machine of 8 cores. Each is one run, on two machines of which the second
was slower and less steady. The first machine's figure for `small_boxes` at a653020 was lost; a third machine took 8.2.

| program | a653020 | d8243c3 | 793b4b4 | on the second machine | aim |
|---|---|---|---|---|---|
| `small_boxes` | | 1.13 | 1.06 | 15.8, 1.42, 2.24 | a fifteenth |
| `outside_calls` | 1.95 | 1.47 | 1.29 | 2.87, 1.94, 1.73 | a quarter |
| `turnstiles` | 6.03 | 2.73 | 2.35 | 10.8, 5.20, 3.74 | a third |
| `sparse_edits` | 6.89 | 0.63 | 0.61 | 8.84, 1.19, 1.01 | 0.28 |
| `cg` | 0.75 | 0.72 | 0.69 | 1.02, 1.38, 1.02 | 0.26 |
| `work_list` | 3.08 | 2.77 | 2.79 | 4.39, 6.40, 4.55 | 0.6 |

All six still miss. On 200 nodes of a busy machine, in ms, with three alternate runs' medians of 41 loops:

| | a653020 | 732ca8b |
|---|---|---|
| an empty loop | 15.7 to 18.6 | 12.9 to 15.6 |
| the same, with an array open on every node | 27.4 to 29.6 | 13.1 to 15.1 |
| a sum of that array | 26.4 to 31.3 | 25.1 to 27.1 |
| a saved loop over one block, with that array open | 26.0 to 32.7 | 4.0 to 9.2 |

A loop that does read every node still makes two passes.

## The floors

On the first machine a bare round trip takes 0.045 ms and a sync 0.22. A tiny loop in a step takes 0.11 ms on one node and 0.33 on
eight, a read 0.13, and a write 0.44. The floors below are sums of those, not measurements.

| program | what it must do in turn | floor, s |
|---|---|---|
| `turnstiles` | 1,000 writes and 1,000 reads in each thread | 0.57 |
| `sparse_edits` | 500 launches, each with a read and a delivery | 0.21, before its save |
| `work_list` | 1,200 launches, each with two reads, a delivery and a `get` | 0.61, before any iteration runs |

`turnstiles` is one block, so one leader spends about 8 µs on each operation. `work_list`'s domain is one block too, so one thread
suspends all 2,500 iterations twice, while the cores are idle for 73% of the time. In `cg` they are idle for half of it. In
`outside_calls`, before 793b4b4, over half of the caller's loop was in `sendmsg`.

## Options that were only reasoned about

| option | verdict |
|---|---|
| Have the nodes answer small boxes, as they do elements | One round trip and no workers. But a node keeps 32 MiB decoded, so a larger array would cost a decoding for each box |
| Keep a thread's last snapshot, and validate afterwards | A body could meet stale data that no order of events explains, and hang on it |
| Change a block in place whoever holds it, since the launch before has ended | A copy for another worker may still be on its way out. Threads now let go of an ended launch's blocks, and a block that is still held is copied |
| One message and one log entry for many operations on a block | The likely next step for `turnstiles`. It needs a new kind of log record |
| Collect in row-major chunks, as a user's operator does | Chunks ignore blocks, and their iterations can't go to their data. Each item carries its position instead, and the caller sorts |

## Wrong guesses

**`work_list` was slow to apply its writes because each went into two hash tables.** Commit 732ca8b wrote them straight into a block
that the step had made. Applying them took 10.5 and 11.4% of the nodes' time, against 12.2 and 11.4% without, so it was removed. Most of
the cost seems to be the cache miss on the element itself.

**A launch's blocks were free once the next began.** Each thread let go of them only when the whole launch was destroyed, which came
after the next one's first reads. So blocks were still copied, until threads let go at once.

## Snapshots of only some groups

A loop outside a step takes a snapshot of only the groups that it touched the last time, if those were few and it took
under half a second (`footprints.cpp`). If it strays, it starts again on all of them, and goes without a guess for four
times as many runs as after its last miss. A workspace that lasted under 100 ms is closed by the next launch on the same
workers, or else after a short wait (`closings.cpp`).
