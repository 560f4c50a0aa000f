# Resident steps

## Problem

Twelve of the 21 programs in `bench/programs` were slower on eight cores than plain C++ on one. A launch costs 0.3 to 4 ms, and their loops hold
microseconds of work. The cost model chose between shipping and fetching for each call, but never for a whole loop.

| option | evidence | verdict |
|---|---|---|
| Cheaper launches, by rings in shared memory | Bare sockets are 24 µs of a launch's 370. | No. It does nothing between machines. |
| [Streams](streams.md) of launches | They gained under 15%, and saved wrong values once. | Deleted earlier. |
| Blocks mapped into one range, fetched by page faults | A fault takes 4.3 µs, and blocks are not pages of a row-major array. | No. |
| Fetch whole arrays, and run a checked version of the body | In a trial `shallow_water forall` went from 2.1 s to 4.3, and `cg` from 1.1 to 1.6. | Not by itself. |
| The same, with a compiler pass that cuts each row into a plain interior and checked ends | 0.99 and 0.19 s in that trial. | Built. |

**A resident loop either completes, or is dropped with nothing changed and launched as before.** So it reports no error and recovers from nothing.

## Conflicts and merging

The trial read each array whole and wrote it back whole, so steps conflicted that would not have on the workers.

| option | verdict |
|---|---|
| Lock what is fetched | Others would wait where they now merge, and a step that waits for another thread's write would hang. |
| Log the loops, and run them on the workers in a replay | Exact by construction. But each loop would capture the globals, and a fault would cost thousands of launches. |
| Note the blocks that are really read, and send back only what is really written | Chosen. |

Fetching counts as no read. A block becomes *known* when a body reads it, which adds it to the step's reads, or once the step has assigned all of it.
Nobody can change a known block without a conflict, so its values go back as they are. Of any other block, only the assigned elements go back, and
integers' increments go back as increments. No block that was left alone is written, so others conflict no more than before.

The checked version notes each read's block. The interior notes nothing, so it runs only once every block of the arrays that it reads is known.

If the step moves to a new snapshot, after a fault or because an array was opened, the copies' unknown blocks may be stale. The first read of one is then refused,
the loop is dropped, and the copies go. What was sent back is an ordinary write of the step, so a replay needs nothing new.
That is right only if a replay gives the same inputs, which [the first version missed](bugs/resident-step-mixed-two-runs.md).

There is one difference, and it is towards fewer conflicts: a block that several loops have together assigned in full counts as overwritten.

**Floats.** Their sum is rounded after each loop, so no increment can stand for those of several loops. Sending the difference would merge, but a race would then
give bits that no serial order gives. So a loop that adds to a float in an unknown block is dropped.

## Crashes, and bodies that never end

A pure body holds no lock and owns no memory, so it can be abandoned at any instruction. A crash jumps out of it and drops the loop, and the workers then give the usual error.
Each loop first checks that the four signals are unblocked and have Tarn's handler. A program that handles one itself keeps its loops on the workers.

A wild store could harm the program before it crashed. So a pure body stores only to its own locals, by name, and the pass puts a test before each variable index.

One more thread watches the clock. Once any iteration has failed, or the loop has taken four times its launch and 0.1 s more, it signals the threads that are still in a body.
Polling in each of a body's own loops was rejected, as those could then not be vectorised.

A step that stays resident asks a worker for one element each second. So it learns that it has been cancelled or doomed.

## No answer rests on a guess

Purity is a list of what is allowed, and anything else is impure: a call of other than mathematics, a store through a pointer, a thread-local variable, volatile, assembly, or over 32 KiB of locals.
The trial told Tarn's own stores by their file's name. Now their addresses must come from a marker. A user's operator is not examined, so its reduction stays on the workers.

The interior pass guesses which way each test usually goes, from sample values. For each guess it emits the exact condition, and the row is cut to where all of them hold. Bases are first
tested to be under 2^59, so nothing there overflows. Reading the trial's pass again found one wrong answer: a huge unsigned divisor was taken for 1.

Whether an element is the iteration's own is proved by the compiler, or else its write is logged. If one array gets two kinds of write in a loop, or an iteration reads what it has logged, the loop is dropped.
So is one that sets `errno`. None is tried in other rounding modes, or while the program watches floating-point flags.

## The choice

It is rent or buy. A launch is timed, and earns that time less an estimate for running here. Arrays are fetched once half their price has been earned. The price comes from timed
transfers, and before the first large one from a probe of 1 MiB. A step that opens with the same loop as one that paid starts with credit.

A step that ends just after buying loses up to twice what it had spent on launches. No rule that can't see ahead avoids that. So a purchase that doesn't pay makes the next wait four times as long,
and a step that has lost three times its first price gives its copies up.

`TARN_POLICY=program` and `workers` force the place, and `random` draws it for each loop. `ship`, `fetch` and fractions keep to the workers. The tests have `workers` unless they ask otherwise, as their
small arrays would else stop exercising the workers.

## The program's machine

`program_threads` and `program_memory` in `cluster.toml` cap it. Without them a program has 2 threads and 512 MiB where no node runs. Beside nodes it has as many threads as they do, and up to 4 GiB.
An array counts at its worst: two copies, and 13 bytes an element to keep track of writes. What was sent back counts too, as the step keeps it for a replay. One step of a program is resident at a time.
The caps are in a file that a user could copy and edit, so they guard against accidents only.

Two mistakes were found by reading and timing it. A probe of 1 MiB is mostly latency, so probes now grow fourfold while they are cheap. And a launch's time was scaled up to any size, so a body
first launched with ten iterations would have stayed in the program with a billion. Beyond the size that was launched, the estimate is now the whole cluster's.

## Results

Seconds at the large size, with the save, on six cores of a machine whose other cores were overloaded. There were three nodes of two threads. The workers ran once, and the default three times. No idle machine was used.

| program | workers | default: median (range) | one core | target |
|---|---|---|---|---|
| `shallow_water stencil` | 4.6 | 0.98 (0.93 to 1.04) | 3.8 | 3 times one core: met |
| `shallow_water forall` | 2.9 | 1.50 (1.40 to 1.52) | 3.7 | 3 times: missed |
| `cg` | 1.9 | 0.47 (0.36 to 0.56) | 0.35 | 2 times: missed |
| `flood_front` | 5.2 | 0.78 (0.72 to 0.86) | 0.82 | 1.1 times: just missed |
| `work_list` | 7.2 | 0.61 (0.34 to 0.67) | 0.2 | 0.3 s: missed |
| `sparse_edits` | 1.3 | 0.47 (0.27 to 0.62) | 0.017 | 0.2 s: missed |

Earlier in a quieter moment `cg` took 0.24 s. With `TARN_POLICY=program`, `work_list` then took 0.21 s and `sparse_edits` 0.17, so most of their miss is the rent. Fetching while the launches go on, or only the arrays that are read, would cut that.

## Three new programs

They were written before any was timed. Seconds on six cores of a very busy machine, with three nodes of two threads, one run each. One core's time varied by up to a factor of three between runs, so trust only large factors.

| program | size | one core | workers | first version | after the changes below |
|---|---|---|---|---|---|
| `river_routing` | large | 0.8 to 3.4 | 6.6 | 7.4 | 1.5 |
| | small | 0.06 | 1.9 | 0.68 | not run |
| `red_black` | large | 0.4 to 1.2 | 8.5 | 3.0 | 0.96 |
| | small | 0.06 | 3.7 | 0.42 | not run |
| `ocean_heat` | large | 1.2 to 3.1 | 6.1 | 6.0 | 3.2, still on the workers |
| | small | 0.25 | 2.6 | 2.6 | not run |

- **The river** was the worst, as it lost to the workers. Each thread read all the logs to pick its part, and floats were summed in lists. Writes are now sorted into parts while they are in the cache, and summed in two doubles.
- **`red_black`** kept its tests, because one bound reached the pass through a copied struct. Its unwritten elements were also copied one call at a time.
- **The ocean** adds to a running sum that its step never reads, so that loop is dropped, and the step gives up. This gap is open. The likely cure is to keep each loop's terms for a replay, or to log the loops of bodies that read no global.

## Slow links

With all traffic sharing 1 Gbit/s, `cg` took 0.74 s against 2.1 on the workers. `sparse_edits` took 2.2 s against 1.5: its 160 MB are bought just before its one step ends, which is the rule's worst case. Delay was not tried.
On the embedded cluster `cg` took 0.27 s against 1.25.

## The price, mended

On an idle machine `work_list` varied sixfold, and `uneven_shares` was 19% slower than before resident steps. Both came from the estimates. The counts below are of single runs on an overloaded machine. No idle one has timed these changes.

| mistake | evidence | change |
|---|---|---|
| The link was probed once, with as little as 1 MiB, which is mostly latency. That set the price for good | `work_list` made 173 launches before it bought | Probes are taken up again as the credit grows. It made 9 |
| A body's own time was guessed at 5% of what the launch took beyond the quickest. In a program of one loop that is nothing | `uneven_shares`, at 60 ns an iteration, ran its last loops in the program, no faster | Workers time one dense row in 61. That is the least guess, and a loop must gain a third of its launch. It stays on the workers |
| An array that is only written was fetched | A third of `work_list`'s 288 MB | Its copy is *hollow*. If a body reads a block that the step has not assigned, the loop runs again on a real copy |

A hollow copy gives a body zeros until that is noticed. So nothing that such a run came to is believed, not even that it must be dropped.

**`link_surfers` was [explained later](repeating-scattered-loops.md#waiting-to-seal).** It is a lone loop, and never resident. It copies as many bytes as before, about 500 MB, and on one core it takes no more processor time. So its 40% should be waiting or
balance. Its plans order 80 to 95 copies, against 20 to 40 before.

**`cg`** spends 0.46 core-seconds in its bodies, against a plain loop's 0.30 in all, and 0.06 in exact sums. On six cores that is under 0.1 s. So most of its 0.42 s should be starting the workers, the first seven launches
and the save, which were not timed apart.

At first plans stayed, as rows of 64 elements ran at 2.48 ns an element against 1.08 in rows of 1,024. [They went, and came back](interiors-on-workers.md).

## Compiling

Processor seconds, with the old and the new compiled side by side, once each.

| file | before | after | ratio |
|---|---|---|---|
| `bench/programs/cg.cpp` | 6.6 | 7.6 | 1.15 |
| `bench/programs/shallow_water.cpp` | 8.8 | 10.2 | 1.16 |
| `tests/library/scenarios/loops.cpp` | 24.8 | 27.6 | 1.11 |
| `tests/stencil/compiled/dense_rows.cpp`, at `-O3` | 18.4 | 24.1 | 1.31 |

Later `cg` and `shallow_water` took 1.4 and 1.7 times as long as with 9ccf3457, in single runs on a busy machine. Such times vary by half, and the first also builds the precompiled header. So the next table counts
g++'s instructions under cachegrind, in billions, with `-c` and without that header.

| | `first_program` | `shallow_water` | `cg` |
|---|---|---|---|
| 9ccf3457 | 22.2 | 34.0 | 23.3 |
| with the workers' interiors | 27.1 | not counted | not counted |
| **with plans in their place, as now** | 26.8 (1.20) | 41.1 (1.21) | 28.3 (1.21) |
| and a pass that failed | 25.3 | 38.0 | 25.7 |

With that header and the link, as `bench kernels compile` has it, `first_program` takes 24.1 against 19.2, or 1.26 times. So by this count it was little worse before, and the times had overstated it.

**The pass that failed.** Each version gets a copy of the body with every form of every access, and g++ finds which form is wanted only at its first value numbering. Commit 412e079d told it straight after inlining, which took
`first_program` from 150,000 statements to 69,000 for the passes in between. That saved only 6 to 9%, as the copies must still be made. It also left work after the exit test of a dense row's loop, so that a reduction was no longer vectorised.
The answers were right, and only `Compiling.VectorisesTheRowsOfAReductionThatUsesItsCaptures` noticed. It might be harmless in the general and flat versions alone. Sharing one copy among the flat versions was not tried.

## Planted mistakes

Of 22, the first 400 drawn bodies caught 20. No body had reached the code for `min` and `max`, as the standard ones are still branches when the pass runs, and none divided one steady number by a negative one. The generator now draws both.

1,000 more bodies gave no wrong value, but six pure ones were found impure: late in a large file, g++ left clones of the accesses out of line. With `noclone` on those, 1,500 were all right. A run of 20,000 was stopped after 43 minutes on 16 cores, at about 13,500, with none wrong so far.

Searching 2,000 bodies for each mistake took 48 minutes, as only body 1,701 catches the one about huge bases. The test now tries first a body that is known to catch each, and takes 100 core-seconds.

## On an idle machine

These are 9ccf3457 and b7532f2b in turn, on an idle machine of 32 cores. Each program is the large one of `bench/programs`, on six nodes of one thread. Four such clusters ran side by side, on
separate cores, with their data in memory. The seconds are medians of six runs (three of `work_list`), and every answer was checked.

| program | 9ccf3457 | b7532f2b | one core | target |
|---|---|---|---|---|
| `shallow_water`, as a stencil | 4.79 | 0.97 (0.86 to 1.25) | 2.08 | 0.69 |
| the same as a `forall` | 2.99 | 1.24 (0.82 to 1.35) | 2.11 | 0.70 |
| that, held on the workers | as above | **5.57** (4.61 to 6.96) | | |
| `cg` | 1.22 | 0.30 (0.27 to 0.44) | 0.20 | 0.10 |
| `flood_front` | 6.46 | 0.74 (0.64 to 0.85) | 0.65 | 0.59 |
| `work_list` | 8.22 | 0.34 (0.32 to 0.34) | 0.11 | 0.3 |
| `sparse_edits` | 0.96 | 0.32 (0.22 to 0.41) | 0.02 | 0.2 |
| `mesh_tracer` | 1.81 | 0.94 (0.79 to 1.00) | 2.46 | |
| `link_surfers` | 0.74 (0.63 to 0.80) | **0.93** (0.85 to 1.03) | 2.42 | 0.78 |

- Every target is missed. `uneven_shares`, `turnstiles`, `outside_calls`, `small_boxes` and `regrid` are level.
- **[Interiors](interiors-on-workers.md) are not as fast as the plans that they replaced.** On the workers `shallow_water` takes 1.9 times as long. Plans were deleted on timings from a busy machine, before this was known.
  So plans have come back.
- `link_surfers` is never resident. With `TARN_LOTS=never` it took 0.68, and [sealing was the cause](repeating-scattered-loops.md#waiting-to-seal).

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md).

### Resident steps

`caller/resident` holds a step's arrays whole, and runs its loops on them. A loop either completes, or is dropped with
nothing changed and launched. A bad index, a crash, a set `errno` or a long wait all drop it.

An array that is only written is not fetched. Only the blocks that bodies really read count as read. Changes go back as the caller's own writes, before the next launch
or the save.
