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
