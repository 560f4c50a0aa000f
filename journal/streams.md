# Streams

## Problem

With [plans](plans.md), `shallow_water forall` spent 1.0 core-second in its bodies, and took 1.24 s on four cores. Each of its 900 loops was four messages in a row: the launch,
a request for halos, its reply, and the outcome. Each woke a thread, and the cores idled for 60% of the time. [The manual](../docs/internals/loops.md#streams) has the design.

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
