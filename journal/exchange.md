# One exchange for scattered work

## The problem

With a field four times their memory, 8 machines read it 313 times in one cycle of the nightly run, and 3 nodes with
four threads read it 115 times where one thread read it 25. The cause was the size of a round of
[visits](visits.md): an origin kept its pieces open until their results came back, so a round had to fit memory, and
each round of each thread swept the disk by itself.

The worker also had a mechanism for each case: replays, visits, relief, loans, a carousel, and a plan made from a common
sample with fixed costs. Positions from arrays fitted none of them.

## The design

Nothing comes back. An iteration's own element travels home as a record, and a reduction's value is folded where the
iteration ends. So no piece stays open, a queue is only bytes, and bytes can spill. The
[manual](../docs/internals/exchange.md) has the rest. These were the choices.

| question | taken | passed over, and why |
|---|---|---|
| what a queue is for | one block | bins of 16 blocks. They exist to bound the open chunks, but a queue here is a list of slices of the messages that came, and a packing holds all queues in order of block, so an empty or short queue costs nothing |
| how a record names its values | by their order, each with a 32-bit tag | by address, at 16 bytes a value. Order alone, at 8, would hand a body that reads a clock another element's value |
| what a second miss carries | all that was read, found by running the iteration once more with empty tables | only the value that it came for. A body with several reads would then go back and forth |
| how a loop is found to be scattered | its next 64 iterations are left at their first miss, and then run one way or the other | a dry run, which must drop writes and can't be suspended; or counting real misses, which on disk costs a block for each, for each thread |
| how it ends | counts through the launch tree | an acknowledgement for each iteration, which needs its origin to keep it. The same waves carry the plans and pace the disk |
| what is counted | deliveries, when they are acknowledged | sends. A send still on its way at one census would look unchanged at the next |
| credit through relays | acknowledged end to end, with a lane for each number of hops made | hop by hop. In a grid that is not full, steps are not in order of dimension, and lanes can wait in a cycle |

Lending became one more kind of parcel, decided by the same plans, which removed its own requests and timers.

## Passes over the disk

Device reads by the lookups alone, in fields, with the spilled records and writes. Three nodes, one run each.

| | 1 thread | 4 | 16 |
|---|---|---|---|
| the release (1,600 MiB, a whole cycle) | 25 | 115 | |
| one cursor; a record for a block behind it waits for the next sweep (800 MiB, 66 MiB a node) | 2.91 | 3.90 | 4.56 |
| a trailing window, records sent on after each slice, blocks unpinned after each, and writes in a sweep of their own (1,200 MiB, 100 MiB a node) | 2.18 | 2.37 | 4.66 |
| only as many threads sweep as have 12 blocks each | | | 4.64, with the peak down from 106 MiB to 90 |

We expected the pager's own order to serve as the window. It does for reads behind the cursor, but a record for the
very next block sat in its thread's sorter until the sweep had passed, and one late record costs a whole block.

Sixteen threads in 100 MiB are still slow. Their stacks and the allocator's arenas take 28 MiB of a 50 MiB allowance,
which leaves about 15 blocks for the window, the read-ahead and the packed records together.

## The processors

Our first figures on an idle machine were no better than the release's: lookups took 1.29 to 1.62 s against 1.28 to 1.42
(medium, 16 cores of an AMD EPYC with AVX2, saves included). The profile had three surprises.

- g++ 12 compiles `std::ranges::copy` from a span of bytes to a pointer as a loop over bytes. It was 1.2 core-seconds
  of the run, half of it in code that the release had too.
- Leaving a scouted iteration took three calls, and 15 ns on a busy Zen 5 core. With the common case in one function, it takes 7.
- Each message costs 40 to 50 µs in a virtual machine, for the threads that it wakes, and parcels averaged 37 KB. They now
  wait until there are about 192 KiB for each worker, or the thread has nothing else to do.

What is left is the body. It is one chain of nine multiplications and up to five divisions, with a branch that goes each way
about half the time, and it runs twice. A local copy of the closure, so that its invariants are hoisted, took 9% off in one profile. A
scouted iteration gains nothing from that, as each one enters the kernel afresh.

## Separate machines

Virtual machines of 4 cores, with 400 MiB of field each. [Another entry](figures-of-0.4.0.md#separate-machines) has the whole
runs. These are the lookups' seconds a cycle, with the save that overlaps them.

| machines | the release | the exchange | the exchange with no relays |
|---|---|---|---|
| 8 | 2.35, 2.30, 2.09 | 1.94, 1.71, 1.56 | |
| 32 | 2.74, 2.79 | 1.64, 1.69, 1.87 | |
| 128 | 5.81, 5.56 | 4.80, 4.96 | 6.58, 7.54 |
| 8, at four times memory | about 35 | 5.1 to 6.0 | |

On 128 machines each worker sent about 280 MB for one loop of lookups, and all within 15% of each other. We guessed that
the relays, which nearly double the bytes, were the cost, and tried `next_hop` always returning the destination (a change of two
lines, not committed). Alone, the lookups gained little: 2.5 and 2.9 s against 2.7 to 3.1. Beside a save they were slower by half. We did not find out
why; a worker then has 127 connections with parcels of 64 KiB, which compete with the save's few. The relays stay.

Alone, lookups take 0.9 to 1.0 s on 8 machines, and 1.6 to 2.1 if their positions come from arrays. So the save costs them
0.7 s a cycle on 8 machines and 2 s on 128. [Holding it back](#holding-saves-back) gained nothing.

## Long chains

We shipped every link of a chain, up to 40, and measured that last. Chains of 32 reads had become three times slower: 0.43 million
reads a second a node, against the release's 1.33. A move carries all earlier values and runs all earlier links again, so the cost is
quadratic. Now an iteration in memory that has read more than three values stays, and waits for the rest. On 8 nodes of a
busy machine, one run each, the small case went from 0.60 to 1.26 and the large from 0.37 to 1.38. No other bound was tried.

On 16 idle nodes that gain had gone: 0.37 and 0.59. A thread held its outgoing records until none of its iterations waited, so chains set
off in small groups, and each group made its 28 round trips by itself. An idle thread now sends them. These are seconds for a loop, with 16
nodes on four busy cores. The last two columns are of nine loops each, in turn.

| | before | after | a653020 |
|---|---|---|---|
| 65,536 chains in 8 MiB | 3.2 to 4.2 | 0.40 to 0.74 | 0.56 to 0.77 |
| 131,072 chains in 128 MiB | 10.7 to 13.7 | 0.71 to 0.96 | 0.73 to 1.24 |

## Faults that the change brought to light

| fault | now |
|---|---|
| A thread spun for ever if exactly 32 MiB were awaited: one test allowed more iterations at that figure and another didn't | Both use the same comparison |
| The dense version of a row was left with a jump after `malloc`, which leaked. g++ knows that `malloc` changes no other memory, so the call did not rule the version out | Programs are built without that knowledge, since the runtime's `malloc` counts its calls |

## Reductions in order, and shipping against fetching

A reduction with a user's operator must combine its values in order, so at first its iterations were suspended. Since 7e293e7 they
are shipped, and each value travels as a record to the worker that folds its chunk. The other way was the release's, to keep the
chunk open where it started. That is what had tied a round's size to memory.

Records are queued by groups of up to 1 MiB of values, as a chunk's run in a sorter would be about six records. Our first version
also counted by group, and gave wrong sums in nine runs of ten: a chunk that ran whole, before the scouting began, sends no values, so its
group never filled and the others in it were dropped. Chunks are now counted one by one.

The case `lookups` writes one sum of 13 million pairs of dependent reads in three ways. A body that holds an object with a destructor
can't be abandoned, so it shows the other design. Seconds on the bed of 16 nodes, for two seeds:

| | skewed | even |
|---|---|---|
| records are shipped and replayed | 0.22, 0.34 | 0.13, 0.14 |
| the same, in order | 0.28, 0.29 | 0.23, 0.24 |
| iterations are suspended, and fetch their values | 1.34, 1.46 | 0.89, 0.94 |

This changes two things at once. [Batching](batching.md#options) has replaying against suspending when both fetch (3.1 s against 4.9), and
[visits](visits.md) has shipping against fetching when both replay (1.7 to 2.0 against 2.2 to 2.3). All three are from one machine. None was
repeated on separate ones.

## Small memories

With 16 threads in 100 MiB the lookups read the field 4.6 times, and caps of 66 to 80 MiB were passed by 20. We printed the pager's
view twice a second. Of an allowance of 52 MiB, the allocator's arenas held 37, of which 2 were in use, and blocks were left their
minimum of 13. `malloc_trim` doesn't shrink the top of any arena but the first, so our trimming had done nothing.

| one cycle at four times memory, 3 nodes, single runs | 4 threads | 16 threads |
|---|---|---|
| peak MiB under a cap of 66: only the sweep limited its threads | 68 | 95 |
| **the whole launch, its pager and its saves use one thread for each 16 MiB** | 56 | 58 |

| fields read in a second cycle, with 4 threads and 100 MiB | sweeps | lookups |
|---|---|---|
| an arena for each thread | 3.06, 3.36 | 2.97, 3.13 |
| **an arena for each 128 MiB** | 2.19 | 1.91 |

The limit applies only to launches that use the disk, so a small loop that computes much keeps all its threads.

## Holding saves back

On separate machines the links are full during the lookups, and nearly idle during the columns, patches and reductions. Commit e476294
made an overlapped save wait while its worker was calling others. These are seconds, on the same machines, one version after the other.

| machines | as it is | with saves held back |
|---|---|---|
| 8 | 18.1, 18.7, 18.3 (lookups 8.8, 8.5, 10.7) | 18.7, 19.2, 19.1 (6.5, 9.7, 8.0) |
| 32 | 25.2, 22.7, 23.9 (8.4, 7.8, 7.4) | 24.2, 24.3 (6.7, 7.0) |
| 32, at four times memory | 77.4 | 79.4 |

The lookups gained up to a second, and the later phases lost it. Those machines carry their traffic on their own cores, so a phase with an idle link
has no idle processor. It was removed. With real network cards it may yet pay.

## A loan as long as the loop

A test of a far too large loop failed once under ThreadSanitizer: a worker had 1,232 MiB under a cap of 64. We first blamed the tables of
blocks, which happen to be that size. But the busy machine had made one worker look slow, and it was told to lend half of its 10¹²
iterations, as a list of pieces. `TARN_POLICY=random` did the same every time. A loan now leaves its borrower at most 2²⁵ iterations.

## Too little room for one thread

Under AddressSanitizer, four nodes of 32 MiB read 470 GB from their disks for a field of 400 MiB. The independent check also had a loop
of scattered reads that had not ended after 6 minutes, with about 6 MiB a worker. We guessed that the blocks' minimum, a quarter of the
allowance, was too few, and tried 12 MiB of the first 16 (one line, not committed). Neither case gained. The 470 GB are about one block for each
column and patch call, so those calls are probably not shipped in that build. That is not confirmed.

## The sizes of records, and what is not shipped

| record | holds | bytes in memory |
|---|---|---|
| an iteration | its index, about where in the block it reads, and the values that it has read so far | 8, and 12 for each value |
| a write | an iteration's own element, on its way home | 12 |
| an increment | a term of `+=`, if the thread's are spread over too many blocks for its `Outbox` | 12 |
| an assignment | likewise, for one to another iteration's element. It has its own iteration's position | 20 |
| a value | an iteration's result, in a reduction with a user's operator | 4, and its own |

A user's operator must see its values in order. So each goes to the worker that gathers its chunk of 2,048, which folds the chunk
once it is whole (`launch/value_groups.cpp`). A reduction whose values take over 160 bytes each is suspended instead.
So is one over arrays in memory whose values would take more than a quarter of a worker's share of memory, since all its chunks might
be open at once. For an array on disk, the values wait in the queues until a sweep has no iterations.
