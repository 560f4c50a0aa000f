# What a scattered step waits for among 128 machines

**Local sweeps and replicas that help first lost, and were taken out.** [In turn with 0.6.0](idle-machines.md#the-answers), their steps took 21.5 s on average, against 19.1, and 18.1 without them.
Where the table below says "kept", that now holds only for its first row.

## The problem

Beyond memory, the nightly run's scattered step took 19 s on 128 machines, and 9.7 on 8. The report put 27 to 31% of the threads' time down to `plan`, the wait for leave to sweep.
In memory it took 4.9 s against 2.6.

**Our guess was that plans came too seldom or too late. Beyond memory that was mostly wrong.** A thread counts as waiting for a plan whenever it is idle and any record waits at its worker.
Nearly always those were writes, and the wait was for the last iteration on some other machine.

## The measurement

A temporary tracer printed each round of load reports: every worker's state, its records, the blocks that it had visited, and its threads' time by use.
These are two steps of one run, with 0.6.0's rules. Each machine had four cores and two threads. Times are seconds from the step's start.

| | first step | second | what threads did |
|---|---|---|---|
| the first routes came | 0.3 | 0.2 | waited for the slowest answer |
| sweeps began | 2.5 | about 3.3 | scouted, and then for 0.5 to 1 s waited for seven in eight to have done so |
| four fifths of the records had run | 7.8 | 10.0 | computed |
| 99% had | 11.7 | 15.5 | **waited for the store,** for 30 to 40% of their time. In the second step they waited as long again for copies |
| the last iteration ended | 15.4 | 19.0 | nothing, but for a few helpers that waited for the store |
| the last write was made | 19.3 | 23.9 | most machines took under 1.5 s. The last few had slow disks or stolen cores |

- **The barrier before the first sweep cost under a second, and the gate and the detection of the end about half of one.**
- About four machines swept at a quarter of the usual speed. Helpers took 8% of all ranges, and read 10 to 55 blocks a second, where a home reads 300. All of a giver's blocks came from its two replicas.
- Second reads had the workers visit 365,000 blocks, of 205,000. On three nodes it was 6,400 of 4,800. Such a sweep takes a usual machine 1.4 s.
- In the second step, routes copied 18 GB from slow homes. [Checked predictions](checked-predictions.md) have since brought that to about 1.

In memory, a step had only four to six plans. The first was followed by six times the launch's own delay, or 2 to 4 s. A worker whose sample had missed it waited all that time for its routes,
as a third of them did in the loops of calls.

## The options

All runs are single ones of two steps, on 128 machines, and printed the right lines. **The fleet's own spread is as large as the differences,** so none of these gains is proved.

| option | seconds, and its control | verdict |
|---|---|---|
| late scouts go by the others' routes, and plans come at least every 125 ms while records are about | in memory 5.7, 5.5, 4.2 and 4.9, against 5.2, 5.5, 4.3 and 4.4 | kept, as the waits are gone. **The step was no shorter:** it ends with its four slowest machines. More plans made more copies then, as predictions were still unchecked |
| each worker sweeps as soon as it has scouted, with early writes and 16 blocks read ahead | 19.9 and 24.7, against 19.5 and 24.0 | the first part is kept, as it deletes the gate and four conditions. Threads no longer idle after scouting, and were about 0.4 s ahead by the sixth second |
| **a giver's replicas help first, and before they are idle** | 19.0 and 19.5, against 23.5 and 19.6 | kept. The store's share fell from 12 and 10% to 8 and 6%, and 99% of the records had run 0.1 to 0.5 s sooner. The control's first step also had one machine that took 5 s over its writes |
| only its replicas help | 30.6 and 24.0 | lost. The ranges of starved machines were still being passed on at 15 s, and in the first step one machine stalled for 8 s |
| writes are made whenever a worker is idle, with only replicas helping | 18.8 and 19.9 | lost, and committed as "Try making writes whenever a worker is idle". The last sweep of writes fell from 4 s to 1 or 2. But late writes bring every block back from the disk, and no block can be uploaded before them. The waits for the disk doubled, and the run was no shorter |
| routes ignore the nodes' speeds | it was on in the last three rows, but not in their control | dropped, as the control copied no more |
| the first plan is made from most workers' answers | reasoned only | in memory one late branch of the launch idles everybody for 0.3 to 0.8 s. But that branch is late by as much itself |

**Sweeping at once may even cost something.** Later runs had it without the replicas' help. Their steps took 20.2 to 27.8 s, with 11 to 19% for the store. Runs with 0.6.0's rules had taken 16.6 to 24.0 s, with 9 to 11%.
But those were other fleets, on which the stencils were quicker too. If it is so, the likely cause is that helpers follow up more often, and read handed blocks again. Time the two rules in turn before building on this one.

Sixteen nodes on one machine, slowed to drawn speeds, took 12.3 s with replicas first and 14.3 without. Five nodes of `bench/uneven/lookups spell` took 5.4, 7.4 and 5.9 s, against 6.2, 5.9 and 8.2 for 0.6.0. That machine was very busy.

## Mistakes on the way

- **The slowest node became a helper.** It had run no record yet, so its records seemed to take no time, and a helper may never give. The step took 18 to 21 s against 14. A helper must now have run half as many records as the median worker.
- A pass was as long as the worker's longest sweep. One that had given most ranges away so used up its three passes at once, and waited for leave. A pass is now at least a worker's part of the array.

## The rules that were tried

- A worker begins its first sweep once all its loops have scouted. A loop whose first records come later catches up with the others.
- It follows up whenever none of its loops is sweeping, but not while any worker scouts, nor twice within 100 ms or a 64th of the loop's age.
- While a sweep is due, it counts as busy. So the caller needs no gate to keep a convoy together.
- Leave comes when all are idle. It allows three more passes, and writes.

## What stands in the way

- **A few starved machines decide the step.** They must take in their records, pass them on and make their writes, which took one from 13 s to 17 and then to 23. No rule of coordination helps: they should have less of the arrays.
- The writes' last 2 to 4 s are mostly those machines' too.
- A helper drops a handed block like any other, and may read it from the store again for a second read. The last helper ended 2 to 3 s after nearly all others.
- A worker that follows up a straggler's trickle can still use up its passes, as blocks that are in memory count too. Where it happened, it cost about a second.
- Nothing here ran on 400 machines, and the cost of small parcels was not looked into. Computing takes a quarter longer among 128 than among 8.
