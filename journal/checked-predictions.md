# Checking the cost model's predictions

## The problem

On 128 machines, 0.6.0 lent 27.6 million iterations of the sum of `hits`, which then took 4.9 s where 8 machines took 0.5. For the patches it made 8,295 copies, and for
the columns, which have the same demand, 2,952. Its report spoke of 341 s, 129 s, and 7,403 s for the field's sum.

Those three figures were sums over 27 to 147 plans, so no plan had predicted them. The report now gives each run's longest prediction. Single plans were still far out:
traced on 24 small nodes, one predicted 68 s for patches that ended, with the rest of their convoy, in under 3.

## Four causes

| cause | how it showed | cure |
|---|---|---|
| The time to open a block was divided among the iterations that had started. A sum's first 4,096 wait while the earlier loop's increments are applied. | A sum of 6 blocks lent 4 to 5 million of its 12.6 million iterations, in nine runs of nine. The home must open the block for a borrower too. | Threads time their opening of blocks. It counts towards a worker's time left, shared by a whole block, and never towards what a loan would gain. |
| An iteration's processor time was the whole process's, with its encoders and its answers to others. | By reading: it is what lifts a light iteration over the threshold for loans. | Opening is taken off it, and it is at most the time that the threads had. |
| A record's time was half the latest sample, however few records that had. A loop's last few wait for blocks, and the next loop's routes began from them. | One node's 539 µs a record, against a median of 22, had its blocks handed away. | Samples count by their length, in a geometric mean over about 0.1 s of work. |
| Each late forecast had the routes chosen afresh for the whole loop, though most records had gone. | One loop's copies went from 11 to 74 to 218 in three plans. | Routes are chosen again only once some owner's demand has grown by half. |

## The rule

`placement/estimate.hpp` holds it, and plans get their times for iterations and records from nowhere else. A time is a prediction, and the next measurement checks it. Plans use the lower of the
old and the new prediction. They get none while it is unchecked, or has just proved over four times too long. Such a worker neither lends nor borrows, and its records are priced as the usual node's.

A worker measures in the middle of each round as well as at its end. So its first answer has been checked already, and loans come no later than they did.

These were only reasoned about:

- **Checking in the planner, from one report to the next.** It delays every first loan by a round, and a loop's first routes have no earlier report.
- **Calling a prediction that was too short wrong.** A first sample of long iterations is always too short, so an ensemble would wait for two of its members before it was spread.
- **A mean by count.** After a kernel's cost had risen a hundredfold, it would take seconds to follow.

The links' rates are the node's, and are not checked in this way. The rule for single calls has its own accounts.

## What each change gains

On four busy cores, with 24 nodes, a field of 960 MiB and three cycles. Times there are mostly the load's, so these are counts.

| | copies for lookups | columns | patches | lent of the field's sum | the patches' longest prediction |
|---|---|---|---|---|---|
| 0.6.0, twice | 152, 189 | 115, 181 | 272, 363 | 14.4 and 2.8 million | |
| checked iterations alone | 138 | 282 | 493 | 0 | 68 s |
| and checked records | 188 | 174 | 254 | 0 | 3.3 s |
| and fewer new routes, twice | 222, 253 | 52, 78 | 88, 74 | 0 | |

The lookups' copies rose. They are first in the convoy, so their copies are the ones that the calls then share.

Loops that should be lent, on four nodes with a core each, in seconds over six runs:

| all the work starts on one node | 0.6.0 | now |
|---|---|---|
| 8 iterations of 0.1 s | 0.20 to 0.28 | 0.20 to 0.31 |
| 400 of 1 ms | 0.11 to 0.14 | 0.11 to 0.12 |
| 40,000 of 2 µs | 0.033 to 0.053 | 0.034 to 0.054 |
| 200 that sleep for 3 ms | 0.29 to 0.35 | 0.20 to 0.24 |
| 2,000, of which one in 50 takes 15 ms | 0.18 to 0.23 | **0.22 to 0.24** |

The last is the rule's cost: where a prediction often proves wrong by chance, some loans come a round later.

## On 128 machines

Beyond memory, in single runs on the same machines, minutes apart. Both gave the same lines. The second lacked the next section's rule.

| | as 0.6.0 | checked |
|---|---|---|
| copies for lookups, columns and patches | 11,225, 3,892 and 10,807 | 358, 862 and 1,874 |
| their bytes | 33.6 GB | 4.1 GB |
| the two scattered steps | 43.5 s | 34.0 s |
| lent of the sums of `hits` | 33.4 million | 5.8 million |
| those sums | 3.7 s | 2.6 s |

The fleet's speed changes by more than the steps' times differ, so only the counts are sure.

## A worker that has started nothing

Long iterations show only as a round in which none starts. At first any such round confirmed the last prediction, and that was wrong twice over. In `bench/placement`, nearly every loop of calls lent a third of one worker's
iterations after 20 ms, while it waited for its first answers. And in three runs on 128 machines, one sum of `hits` in each was lent from a machine that had lost half of its cores. Such a round now counts only if a thread is in a body,
and the worker has computed for half of it outside opening.

With that, five more runs on 128 machines lent nothing of any sum. Their two sums of `hits` took 1.1 to 1.6 s, and they made 2,800 to 4,400 copies. The lookups' longest predictions added up to 12 to 35 s, for steps that took 43 to 51.
The rule costs something on busy cores: the 8 long iterations above then took 0.22 to 0.37 s, as a first loan may come a round later.

## Dense loops never waited for records

The fill's 56% and the sums' 70% for "records" were a wrong label. Every plan woke each idle worker to look for records, and the timesheet took that for more work. They were waiting for the slowest
machine: the fill took 3.689 s, and its slowest worker was busy for 3.687. Plans now leave a worker that has had no records asleep. That corrects the table, and gains no time.

What stands in the way is one machine in 128 that takes two to four times as long as the median. In three runs the fill's median worker ended after 1.5 to 1.8 s, and its last after 3.7, 5.9 and 6.3. Those had 1.7 to
2.6 of their four cores stolen, or waited for the disk for 77% of the time. A fill's blocks go to their home's disk whoever computes them, so only other homes would help, and nothing is known of the machines before a first loop.

The fill's launch, 0.33 s in every run, is the start of the slowest of 128 workers. It is paid once. The 0.7 s before it is the removal of the last run's arrays: with none, it was 0.16.

So the fill and the small sums still took 6.7 to 13 s in the four calm runs of those five, and the target of 1.5 times the 2.7 s of 8 machines is **missed**.

## Waiting for saves

A step waits for earlier saves if new homes would be a tenth quicker, or had even one more node. On 128 machines that happened before every step, and once it was 0.95 s to go from 125 nodes to 126.
More nodes now count only if they are over a 32nd more. Whether the tenth would have caused that wait anyway is not in the report.

## The grid

On three nodes, two even points took 1.9 and 2.6 times as long as shipping, because [every owner looked hot](bugs/even-calls-found-hot-owners.md). Without that they took 1.03 and 1.06 times.

The whole grid was then run once, on six nodes at 2.5 Gbit/s, with other programs' compilers on the same cores. **It had 29 of 36 points within 10%, so the target of 34 is not shown.** The geometric mean was 1.02, and the worst 1.45.
That run says little. Four of the seven misses had 64 KiB of arguments, where the model's report shows that it fetched every call and lent nothing, just as the best fixed policy does. It needs an idle machine.
The manual's table is still 0.6.0's.

## A pause, and a slow link

`./run bench placement faults --nodes 4`, four times on four busy cores, with loops of 1 to 2 s. Times count from the fault's start.

| | |
|---|---|
| a paused node has a stand-in after | 0.18 to 0.23 s |
| but that loop takes | 3.5 to 4.2 s, which is no less than waiting for the node would |
| with a link ten times slower, calls that fetch have risen by the loop that ends after | 1.1 to 2.1 s, though in two of the runs by no more than the load had moved them before |
| the first loop without that node begins after | 1.7, 2.1, 2.6 and **3.7** s. That last run's loops took 2 s, and homes change only between loops |

In the paused loop, threads waited for peers for 39% of the time. Perhaps the stand-in's reads wait for the paused node's groups: that was not looked into.
