# Streams

**Superseded.** Streams have been deleted: see [the engine's groundwork](engine-groundwork.md).

## Problem

With [plans](plans.md), `shallow_water forall` spent 1.0 core-second in its bodies, and took 1.24 s on four cores. Each of its 900 loops was four messages in a row: the launch,
a request for halos, its reply, and the outcome. Each woke a thread, and the cores idled for 60% of the time.

## Choices

| question | taken | passed over, and why |
|---|---|---|
| when loops are sent | together, at the next wait, as one operation | each at its call, unawaited, as a trial did. Saves, reads and recovery would all have to drain them first, and it needed a message for each loop and no relays |
| where they wait | in the queue of [deferred steps](deferred-steps.md), which every step now has | in the step's buffer of writes. The queue already keeps each call's globals, and runs loops one by one after a failure |
| how a halo is pushed | as the reply to a request that was made up to 32 loops ahead | a one-way message, whose loss nobody would notice, or a call, whose reply doubles the messages. Requests also bound how far a home runs ahead |
| when a home may go on | once it has answered as many readers as the caller counted in the pattern's launch | counting the requests that it served then, as the trial did. A copy that is inherited makes none |
| what a member is | a whole launch | a runner of its own, which would repeat the workspace's and the fibers' rules |
| a loop that may follow a pointer into a block that the capture left out | it is not put off | failing once, as a deferred step may. The program has not asked for that |

Loops without proofs are not streamed in deferred steps either. They may send writes or iterations anywhere, so only the caller can tell that they have ended.

## What it gains

Eight nodes on eight cores of an idle machine, three runs of each in turn, in seconds. The builds differ by plans and much else too.

| | 0.3.0 | with streams | one core, in the latter runs |
|---|---|---|---|
| `shallow_water forall`, on a new cluster | 6.41, 5.89, 5.55 | 1.19, 1.16, 1.09 | 2.87, 2.50, 2.10 |
| the same straight afterwards, with `TARN_REPORT=2` | | 2.02, 2.45, 2.20 | 2.30, 2.01, 2.01 |
| `cg` | 1.25, 1.04, 1.17 | 0.88, 0.90, 0.83 | 0.19, 0.31, 0.22 |
| a tiny loop that is waited for, in ms, with one block among 16 nodes | 0.36, 0.35, 0.35 | 0.36, 0.38, 0.38 | |

On four cores of a busy machine, streams alone took `shallow_water forall` from 1.75 and 1.89 s to 1.26 and 1.24.

Three smaller changes followed the profiles, and were not timed apart.

| change | its share of the samples before |
|---|---|
| a block that a stream's pieces fill has no marks | 9% of the bodies' threads, in a five-point loop |
| a sealed state leaves its page to the next, which saves a mapping and an unmapping | 10% of a worker's event loop, if captures change at each launch |
| the caller walks no stack for the strings of a loop that it puts off | up to 24% of the caller |

Benchmarks that timed loops within a step now wait for them with an inner step. They would otherwise have timed only the queue.

## What is left

- **`shallow_water`** spends about 0.2 s in its first 13 launches, of which three are inspections, and as long in its seven saves. Together they are near the 0.6 s that the target allows.
- **Stencils** have no proofs, as their bodies have no inspected version. A one-sweep stencil is still a launch of its own, which copies through rings.
- **`cg`** has two round trips in each iteration, from three. Its reads at the edges are conditional, so their streams' numbers vary: that loop is scalar, and stores about 15 thread-local words for each element.
- **A tiny launch** is as slow as before. Loops of under 512 iterations on a worker have no plans, and so no streams.

## Two programs that are slower than with 0.3.0

`forall-fixed` is not slower once it has its plan. On four cores, its launches took 87 ms without one, and 35 with it. But the 13th was the inspection, which took 563.
The benchmark times launches 11 to 20, and no more if they take a second, as they do on 16 nodes. So a loop of this kind loses if it runs 13 to 22 times, and gains beyond that.
