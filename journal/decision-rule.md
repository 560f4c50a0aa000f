# Choosing where a call runs

## The problem

Always shipping overloads a hot block's owner, and always fetching moves far too much data. On 16 nodes, skewed
50 µs calls took four times as long to ship as even ones, and a mix of call sites took 29 s to fetch.

## Two rules

Commit ca9da50 added both. Commit 90f0fac is the one to check out to run the second, as `TARN_POLICY=climb`.

1. **Prices**: estimate what each choice adds to the loop's finishing time, from queues, bytes and the body.
2. **A hill-climbed fraction**: each call site ships a random fraction. Every 20 ms it moves the fraction on if
   calls got quicker, and back by half a step if not. It had the same batches, parts and copies.

Seconds, on 16 one-core virtual machines with a 2.4 ms round trip and 1.1 Gbit/s, in one session:

| case | prices | fraction | ship | fetch |
|---|---|---|---|---|
| skewed 50 µs calls | 2.33 | 8.50 | 9.91 | 2.71 |
| even 50 µs calls | 2.21 | 3.32 | 2.50 | 2.42 |
| skewed writes | 0.53 | 1.29 | 1.66 | 0.41 |
| the mix | 1.20 | 30.0 | 4.40 | 28.7 |
| the nightly's columns and patches, 2 cycles | 3.12 | 88.5 | 5.28 | 111 |

Prices won every case, and the fraction was removed. We think that it lost for two reasons. A thread places tens of
thousands of calls before the first reply, so most loops are decided before a step can be judged. And one number
for a site can't say "move the hot blocks' calls, and leave the rest". It was not tuned further. Counting fetching
calls in a thread's window later cut the nightly's 111 s to 45 s, in which every node copies the whole field; the
fraction was not run again.

## What was wrong at first

- **Batching was thought to make dependent reads free.** It hides them in throughput, but a loop ends with a tail
  of as many round trips as one call has reads. Loops of calls with 128 reads took 3 s on a loaded test bed. A fetch
  now takes a box. Reads outside it enlarge it fourfold, so the first calls need no training.
- **Footprints were learned by fetching now and then**, which copied a block for each try. Now a sampled call is
  sent down the slow path where it runs anyway, and its reads are counted.
- **Any large enough total of bytes measured the rate.** A phase of small reads, limited by the processor, drove
  the estimate to 44 MB/s, and hot blocks then seemed too dear to copy. Two cycles of columns took 5.5 s, and
  1.4 s once only large messages counted and batches were kept from shrinking.
- **A link was called full at 10 ms of queue.** A burst of calls does that to any link: 40% of calls fetched on a
  healthy network. Comparing the link's queue with the nodes' brought that to 10 to 15%.
- **A fixed margin on queues** copied blocks for 1.6% of perfectly even calls in a unit test. The margin is now
  two standard deviations of a count.
- **Lending whenever 10 ms was left** made an even loop 7% slower, since a loan takes several round trips.
  With a threshold of 20 ms and 20 round trips, the two took the same time.

## Lending, not stealing

Both were only reasoned about. A thief has already reported, so its work would need a second report and a count
of pieces at the caller. A lender just waits for its borrowers before it reports, and a piece is never taken
back, so it runs exactly once. `TARN_POLICY=random` lends a quarter of every loop, which puts this path under the
whole test suite.

## Not done at first

- Routes take no account of speed, so beyond 64 nodes a slow link holds up all that it relays.
- Messages have no price. At 200 nodes batches hold ten calls, and the model's times vary threefold from run to run.

## Plans from a census

The rule above prices one call at a time, at about 30 ns, from what one thread has seen. Light iterations went round it,
by a plan that every worker made from the same sample. That plan could use nothing that was measured, as all had to agree,
so a slow link or processor changed nothing, and stealing was needed afterwards.

Now the caller plans, from a census that comes up the launch tree. We had ruled this out for its round trip, and for central
state that grows with the blocks. But workers go on scouting during the round trip, and the forecast is at most 65,536
samples or 256 a node, whatever the array's size.

The planner bisects on the time at which all workers could finish, and tries each level greedily. A node finishes when its
processors and its link both have, so a copy is worth more on a slow link if it relieves the owner's, and less if not.
Measurements of like nodes differ by up to half, so a node's own figure is used only when it is over 1.5 times the median.

The rule for single calls remains for iterations that can't be abandoned, for a second `on`, and for loops of under 1,024
iterations a worker, where the waves would cost more than they save.

## Accounts instead of queues

The grid had never been run whole. Sized to last a second, with each policy in a new program, it showed far more than the 2.5x that we
knew of. These are first loops, on 8 nodes of a busy machine, at commit 5af881f.

| links | within 10% of the best fraction | worst |
|---|---|---|
| 2.5 Gbit/s | 26 of 36 | 2.6 |
| 250 Mbit/s | 10 of 35 | 27, where 2,000 calls took 2.4 s and shipping took 0.09 |

The slow links had three causes. The estimate of the rate began at 830 MB/s and could rise by 3% a sample. A copy to a holder was charged
to no link, and never timed by the caller that caused it. And a fetch that had cost enough turned into a copy by a rule of its own, whatever
the model had said.

Commit 2800402 replaced the prices from queues. A thread keeps accounts of what its choices put on each processor and link, and prices each by the
eighth power of its load, which is the usual way to approach a least maximum online. Queues now only correct the accounts. Because that is
mostly feed-forward, a simulation with no clock can judge it, and found the first four of these faults in seconds each.

| what we tried | what it did | now |
|---|---|---|
| a holder's load counted in the price of its own blocks | one copy made that node dear, which caused more: 1,312 copies in an even loop, and 1.42x | it counts only against giving the holder more |
| prices at the margin | on 200 nodes one 64 KiB call from each caller is 0.4 s of a slow link: 4.1x | half of that step is in the price |
| shipping and fetching at equal prices | on 200 nodes each caller shipped seven calls before it knew an owner for hot: 1.5x | another node's processor costs 3% more, and up to half more early in a loop |
| a copy on an idle link for free | each caller chose other blocks, 37 copies in all where it had counted on 20: 1.2x | a copy must save its time on the link, and is charged twice |
| a node's queue as the work that it has not answered | calls held up by a link looked like a busy processor, which calls for more bytes | only the backlog that the node reports |
| 250 ms of work under way, whatever its spread | that was 1.2 s at a hot node, so a whole loop was placed on a body's first timing | 60 ms, and 120 at any one node |
| skipping the owner's price when fetching is already too dear | slower by 5 to 10 ns, presumably for its branch | removed |

We also considered leaving holders to the planner, which sees all callers and so has no disagreements. It has no choice of running a
call where it started, which large arguments need, and a short loop can't wait for it. That was reasoned, and not built.

[The manual](figures-before-0.4.0.md#the-grid) has the grid afterwards. It is from 6 nodes of an idle machine, so it can't be set point for point against the table above.
The new rule has costs. A decision takes 51 ns, where the release's took 28 on such a bed. In the case `faults` a fifth of the calls now fetch, where 1% did, and its loops take 0.23 to 0.31 s
against 0.22 to 0.27. With a link slowed tenfold they take up to 0.48 s until the node is set aside, against 0.36: a node's own rate used to outlast a loop, and its
delay doesn't. Counting that delay fourfold (e6c211e) changed little, from 0.51 s. Keeping it between loops is untried.

## The thresholds in 0.4.0

### Plans

While a loop runs, its workers send the caller a *census*, and the caller answers with a *plan*. The first comes after
a few thousand iterations if they are scattered, and after 15 ms if not. Later ones come when the first worker should run out,
and at least four times a second.

| a worker reports | measured as |
|---|---|
| the demand for each block | a sample of its first iterations; later, the exact lengths of its queues |
| the time of a shipped iteration, and of one that has not started | by the clock, so a slow or shared processor shows |
| the time of a byte on its link | from its bundles of records |
| how much of a block a call reads | one call in 512 is counted |

A worker finishes when both its processors and its link have. The plan finds the earliest time that it can bring them all
to, by shifting the largest queues of the latest workers to those with most time to spare.

| shift | what moves | chosen when |
|---|---|---|
| none | the iteration, to the block's owner | that gains under 6%, or no more than a few milliseconds |
| to a copy | the block, once; later loops use the same copy until the array is written | the time saved outweighs the copy at both ends |
| fetching | the part of the block that each call reads | those parts come to fewer bytes than the block |
| a handover | some of a group's blocks, each with all its iterations. A hash picks them | the array has too many blocks for the sample to tell them apart, and the group's owner is busier than chance explains |
| a loan | iterations that have not started | each takes over 150 ns, and over 4 ns more for each byte of the blocks that it reads |

The first plan routes the iterations to come, and later ones move those that wait. A worker whose link or processor
is slow is given less in proportion. For data on disk, only the first plan shifts records.

### Call by call

| input | how |
|---|---|
| a body's time, and the elements that it reads | one call in 16 is timed, and one in 512 has its reads counted. Calls whose arguments differ fourfold in size are measured apart |
| a node's queues | the backlog on its last reply, and how long the network held that reply |
| round trip | from small exchanges, less the time that the other end held them |
| rate | from the last nine exchanges of 64 KiB or more, counting all the bytes that shared the link meanwhile. Until there is one, it is taken to be 250 Mbit/s |
| a block's calls to come | its calls so far, scaled by how much of the loop is left. Among hundreds of nodes a caller names even a hot block seldom, so its owner's other blocks speak for it |

The processor's time for a message, a byte and a read are constants in `model.cpp`.

Each thread keeps accounts of the load that its choices put on every processor, and on each direction of every link. It takes it that the other
callers choose as it does. Owners share one account unless they are *hot*, with more demand than chance explains. A call takes the cheapest choice, at these prices.

- **A resource** costs the eighth power of its load, since the busiest decides when the loop ends. Each call raises the price of what it
  chose, so a caller splits its calls between choices. Loads fade over about 200 ms.
- **An unusual queue** is added to a node's load. That is how a slow node, a slow link or another program shows.
- **A copy** is made, here or at a new holder, when the saving on the block's calls to come exceeds its price. It must save at least its own time on the link.

A thread keeps about 60 ms of work or bytes under way, and 120 ms at any one node.

**An `on` outside a loop** goes to the node with the shortest wait, of the block's replicas and five others. That is
judged by the program's calls under way, and by how long its recent ones queued.

**A paused node** is not priced, because shipping and fetching both need it. It is
[found by pings, and replaced](../docs/internals/loops.md#silent-nodes).
