# Sending iterations to their data

The design below has been replaced by [one exchange](exchange.md). Its findings on traced calls still hold.

## The problem

With [abandoning and replaying](batching.md), a lookup of the nightly ran the start of its body three times and made
two round trips, and a column or patch call was suspended, packed and shipped. A profile of the medium run put 30 of
its 90 core-seconds in those bodies, and another 16 were idle. Hand-written MPI sends a few bytes to the data, and
does the rest there in order of address.

An iteration that has done nothing yet is only an index, so it can start anywhere. That makes the same trick open to
plain loops.

Times are seconds over the medium nightly's four cycles, on 16 cores of an idle AMD EPYC with AVX2. Each row has two
to four runs, on different machines of one kind, and the network and the saves were changing meanwhile. So only the
large steps are to be trusted.

| step | lookup | column | patch |
|---|---|---|---|
| the release (9c78e1f) | 2.17 to 2.34 | 0.63 to 0.69 | 1.06 to 1.21 |
| iterations go to their data, by a plan (49a7eb9) | 1.65 to 1.99 | 0.39 to 0.42 | 1.09 to 1.32 |
| increments logged inline; calls traced and run unchecked (327ab65) | 1.56 to 1.76 | 0.39 to 0.42 | 0.75 to 0.86 |
| idle workers relieve busy ones; calls sorted (01ca05d) | 1.50 to 1.73 | 0.33 to 0.36 | 0.41 to 0.51 |

The lookup phase includes saving the field, which takes about 40% of the processors while it runs.

## Where a hot block's visitors go

One to four owners have 60% of the demand.

| option | | |
|---|---|---|
| a holder picked by hash | reasoned | 40 hot blocks in 16 bins leave one about 50% over the mean |
| every worker copies every hot block | reasoned | 640 MB a cycle on 16 nodes, and the hot set grows with the cluster |
| all go to the owner, which passes some on | reasoned | about 100 MB a cycle through one core and one link |
| the caller gathers counts, and sends a plan | reasoned | a round trip for each loop, and central state that grows with the blocks |
| **every worker runs the same sample, and makes the same plan** | 1 ms a loop | no message at all |

A body is a pure function of its index as far as its first read, so all workers see the same sample. The price is that
a plan can use nothing that one worker has measured: its costs are constants. What is live comes after it. A worker
that runs out offers help to one that has not answered, which passes on visitors of its hottest blocks. Before that
was built, a timeline of the cores showed the last 120 ms of each lookup phase, and 80 ms of each patch phase, half
idle. The plan had been even in counts, but a visitor to a cold block costs more, and so does one on a slower core.

## Reading a block without checks

A patch call took 5.9 µs with one comparison for each read, since g++ won't vectorise a loop that has exits. We
had ruled out reading first and checking later, as a body might act on a wrong value. Tracing turns that round. One
version of the body notes how far its reads stray, and is given no values. They come from a `const` function, so if
nothing but the result depends on them the compiler drops all the arithmetic. If the function is ever really called,
the body is not traced again. The trace takes 0.45 µs, and the unchecked call 2.3 to 2.8.

A body with state of its own, such as a random number generator, would read other elements the second time. The same
trick rules that out: `if (const_function()) body();` vanishes only if the body has no effects.

Two wrong turns were the compiler's. With one accumulator for all axes, g++ mixed the loop's invariants with the rest,
and the trace cost more than the call. And with the block's address held as an integer, it could not tell the block
from the body's own array, and kept the sums in memory.

We also found that `flatten` silently stops at a helper whose arguments g++ has split, which had kept the column call
in its general version. Programs are now built with that splitting off.

## What lost

| change | commit | result |
|---|---|---|
| read a block through before its lookups | removed in c7e30cc | bodies took 8.0 core-seconds and not 8.6, but the reading took 0.4 more; a uniform gather fell from 6.9 to 5.4 million a second |
| prefetch the next block a little with each visitor | fa23a23 | lookup 1.56 to 1.86 s, against 1.55 to 1.77 |
| scout with a version that the compiler cuts off at its first read | fed9737 | about 0.8 core-seconds saved of 60, for one more compiled version of every loop |
| make the lookups a step of their own, so that they are saved sooner | 21b244b | the last wait fell from 0.09 s to 0.02, but the columns rose from 0.33 to 0.54 |
| leave calls in the order in which they came | not committed | patch bodies took 4.4 core-seconds, against 3.8 when sorted by the fast axes first |

We expected scouting to be half of a lookup's cost. It is about a fifth. A visit takes about 150 ns, of which 35 wait
for the second read and most of the rest is the body's own chain of multiplications and divisions, run for the second
time. MPI computes each position once. Sorting calls by address had gained nothing before, because the slowest axis
came first, and every call spans all of it.

## A mistake

The first version gave up visits for good if one measurement of their cost was high, and the first calls on a block
always are. A fifth of the workers fell back to single calls in every later loop. The estimate now counts only the
thread's own processor time, over at least 128 visitors, and fades while it is unused.

## Not built

A loop that reads its positions from arrays, as `field(row(k), column(k))` does, begins with a local read, and is not
sent. Its iterations could carry those values along. By our estimate that would cost what it saved, since such a body
is cheap to replay, and no sample of it could be common to all workers.

## What a review of the code found

| fault | why the tests had missed it | now |
|---|---|---|
| A visitor assigned its own element and then read it in an `on` that fetched a part of the block. It got the old value, under the default policy too | Parts relied on own elements being written only at their home, which visitors ended. Random scripts are not inlined, so they had never been visitors | A part is not used for an element that the visitor has assigned. Random programs also run their scripts behind a scattered read or call |
| A repeated `Deliver` was acknowledged while its first copy was still being applied off the loop's thread, so the next launch could miss its writes | Requests are repeated only when a relay or a shortcut fails | Every copy is answered with the first |
| A sample's iteration could have been abandoned, and replayed with the log of increments open | It could not be made to happen: the first route to a block allocates, which rules out abandoning | It is ruled out on purpose |
| A body's `errno` now and then became `EAGAIN` (3 runs in about 1,400) | A suspension kept it, but the thread's own wait for a block did not | That wait keeps it too |
| Overlapped steps failed for want of disk, though each would fit (37 runs in 74) | The new workspace was tried while workers were still freeing the full one | For 2 s after leaving a full workspace, the step pauses and tries again (0 in 84) |

A second showed only on separate machines, where the small run's patches took 2.8 to 8.5 s, and 0.9 s when always
shipped. A worker with any visitors counted as having 130,000 iterations to share a round trip, so a call that
strayed into the next block read it element by element. On 40 local nodes that was 216,000 to 296,000 single reads.
With the visitors really counted it is under 500.
