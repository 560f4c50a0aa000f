# Deferred steps

**Problem.** Each loop of a step ran alone. At four times memory, four loops over one field read it four times. On [separate machines](separate-machines.md), lookups waited for links
while the loops after them, which need only cores, waited for the lookups. Joining the bodies by hand saved the reads, but the joined body was slower.

**Choice.** `tarn::deferred` queues loops, and those that seem independent share one launch number as a *convoy*. The workspace needed no change: a launch's writes are
already hidden from it. Each member keeps its own queues, censuses and planner, on a thread of the caller's.

| question | options | chosen, and why |
|---|---|---|
| when do queued loops run? | at once on another thread, or at the next wait | at the wait. A loop that has started can't be joined by the next |
| how is independence known? | a first run alone; inspecting the body; a guess and a check | the guess, from captured handles and then from past runs. A first run alone would gain nothing for a program that runs once |
| by block or by array? | | by array, as the guess must be. Two writers of one array would also share its drafts |
| how do passes stay together? | one set of queues; a hard limit on a member's lead; priority | the member at the lowest block goes first. Nobody blocks, so nothing can deadlock |
| several reductions? | guess the next ones; a call that returns later | `reduce_later`. The nightly run's four small checksums still run one by one |

## What it gains

All on four cores of a machine whose load average was 50 to 130, so trust the bytes. The nightly runs in memory gave the reference's lines. Those beyond it were not compared, though the tests' are.

| | ordinary | deferred |
|---|---|---|
| lookups, columns, patches and a sum of a field of four times memory: fields read | 4.01 | 1.02, as when joined by hand |
| the same, seconds | 2.07, 2.31 | 0.89, 0.90; 0.74 joined by hand |
| nightly run, 1,600 MiB on three nodes of 133 MiB, two cycles: fields read; written | 7.50; 5.63 | 4.30; 5.02 |
| the same, seconds, once | 20.6 | 16.8 |
| nightly run, 400 MiB in memory, four nodes with links of 1 Gbit/s: seconds after the sweeps | 5.41, 5.09, 5.17 | 4.24, 4.18, 4.29 |
| the same, whole run | 7.28, 6.90, 7.05 | 7.55, 5.90, 6.31 |
| the same on loopback, whole run | 2.79, 2.66, 3.23 | 2.54, 2.76, 2.94 |

With 60 MiB a node, three cycles read 13 fields and not 16. Each member then has a few MiB for its queues, which go to disk.

## What went wrong

- **No convoy formed in a program with a global vector.** Main's blocks travel as whole pages, and each loop's call allocates beside them, so no two captures were equal.
  Comparing only the blocks that globals lead to would miss a disguised pointer. So the last member's capture is used, if it differs from each earlier one only where nothing was allocated then.
  `reduce_later` broke that again, as its result's count of owners fell after the call.
- **The statistics were lent out,** 9 million iterations and 73 MB of copies a cycle. The process's processor time was charged to whichever loop asked. Members now time their own turns.
- **Each member copied the hot blocks for itself,** which one after another they had inherited: 109 MB in a run for the columns and patches, at 1.5 Gbit/s, where the convoy gained nothing.
  Members now share copies, and their planners share holders. That gave 63 to 77 MB, but at 1 Gbit/s, so its own gain is not known.
- **A body may need more of the program's state than was captured,** and `main` may have changed that since. So a new body runs at its call if anything was left out.
- **A wrong guess can make a body spin** on values that it should never have seen. Any iteration of a convoy that overruns ends it. If a fault ends it first, the worker exits once it finds its thread still there.
- The fault test's stage that catches a loop's error can't do so in a deferred step, and there runs in an ordinary inner one.

## Not done

Stencils and reductions along axes are deferred, but run alone. Dependent loops still take a round trip each, unless they form a [stream](streams.md).

## A static that the closure reaches first

A waiting loop keeps the statics of its call, so it initialises a constant that the closure has initialised since, and that failed the step. Now the two results are
compared, through their pointers, and the loop's is dropped if they agree (`loops/main_initialises_a_deferred_static`). If not, the closure has used a value
that it would not have had in an ordinary step, so the step still fails, and says why.

## How a convoy shares a worker

Each loop of a convoy is a member, with its own kernel, queues, censuses and plans, and an equal part of the launch's memory.

| where | what happens |
|---|---|
| in a worker's thread | a member runs only when those before it have nothing to do. In a pass over the disk, the member at the lowest block goes first |
| before each sweep | the members wait for one another (`sweep_gate.hpp`). One that scans an array on disk waits for the first sweep too, and then takes its blocks in rising order |
| at the end | the caller checks that no member has read or written an array that an earlier one wrote, and that none has printed |
| if that check fails, a body does, or any iteration overruns | the step is replayed, and the loops run one by one |
| if a node is lost | the step is replayed, with its convoys. They have no stand-ins |
