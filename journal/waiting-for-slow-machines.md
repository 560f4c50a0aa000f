# Waiting for a slow machine

## The problem

A step gave up any node that was set aside while it ran, and was replayed, unless its finished loops had taken a minute. The running loop didn't count, and a deferred
step is nearly all one launch. That was tuned with one machine made slow for good, among quiet ones.

On [32 machines with busy hosts](separate-machines.md#question-4), at four times memory, nodes were set aside over a dozen times in five minutes, mostly for 8 to 35 s. The four steps of
lookups were started 14 times, and the run took 272 s. Some were given up after 15 s of work, with under a fifth left, though the trace shows them going on at nearly their usual rate. Among
400 such machines a node would be set aside every two seconds, and a step of two minutes would never end.

## The options

| | |
|---|---|
| replay if the work left, at the node's measured speed, would take longer | not built. A link is measured beside the step's own traffic, and the step's rate didn't follow it |
| never replay | a node at a tenth of its speed for good would make a step ten times as long |
| **wait until the time that may have been lost equals the replay's cost** | never much worse than twice the better choice, and needs no forecast |
| **also wait for twice the last spell, if that passed within 30 s** | protects a step's first seconds, where the other rule doesn't wait |

A node under a twentieth of the usual speed is treated as before. So that a step hears of such a fall, the judge now publishes it even for a node that is already aside.

## What it gains

`Grace.LetsALongStepEndThoughSomeNodeSlowsDownEveryHalfMinute` is a model: a step of 120 s ends within 170, where by the old rule it never would.

With short steps it gains little. On eight machines at four times memory, two cycles took 22.1 s when calm. With a link held to 200 Mbit/s for 4 s in about every 10, they took
43.7 s, and 46.3 by the old rule, in one run each. The lines agreed.

## Slower cores: a design that lost

Two sets of 32 each had a few machines whose cores ran at half speed throughout, which a node can't see in its share of them. So each worker timed its stencil's tiles, and the program gave less work
to a node that was under 0.7 of the median twice running. The commit "Give less work to machines whose cores sweep a stencil more slowly" has it.

The third set had no such machine. There a node's rate varied twofold from one pass to the next, and each run found one node slow, after its last stencil. The change of homes then cost 2.7 s, as the step
waited for the save before it and every node read its blocks again. Runs took 18.1 and 18.3 s with it, and 19.9 (on fresh memory) and 15.7 without. It might pay on the first two sets, but couldn't be shown to, and was removed.
It needs homes that can change without a new workspace.
