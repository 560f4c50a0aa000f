# Checks before a commit, and drawn thresholds

## The problem

Seven mechanisms move a loop's work, and three keep it through a loss. Their mistakes were silent, and the tests missed them, as their loops were too short to seal and their arrays too few.

## The checks

Every build makes them. One that fails gives the step an error (`worker/failed_check.hpp`), and stops no process.

| what must hold | how it is checked |
|---|---|
| Every iteration ran once | Threads count what they finish by rows, plans, records and stages, and workers what they resume and adopt. The caller compares the sum with the domain's size, for each launch and each pass of lots |
| Every write arrived | Senders count records and blocks' lists, and report them with the launch. Homes count by step, and report at the save (`WriteTally`). Each group that a launch wrote must also have staged something |
| An adopted blob is the one meant | Loans, halos, handed ranges and lots send the checksum with the name, and the replica checks it when the blob is read. A loan's reply also names each block |
| A reply has the size asked for | `Launch::call` asks `answers()`, and the caller's `fetch_boxes` no longer takes a wrong size for zeros |

Homes can't report with the launch: a list of writes wakes nobody, and a short loop has one round of messages. A second round would have doubled its cost.

**They fire.** With a fault planted for each, a scout that lost one iteration failed 3 runs of 3, and a home that dropped a block's writes 4 of 4, each with its check's message. Sizes of replies have a unit test. No wrong checksum was planted.
No check fired in the library's and stencils' suites, six fault tests, or the drawn bodies below.

**They don't see:**

- an iteration that ran twice beside one that never did. A sum of hashed positions would, but costs work for each record;
- writes that are lost before they are sent, or that are made in place;
- a wrong blob that is saved without being read, or one beyond about the first 4,096 of a layer. Every worker is sent a layer, and 30 TB would need 240 MB of checksums.

A wrong checksum can't be told from a damaged disk, so it makes the step replay, and not fail.

**Cost.** There is no work for each iteration or element, and no further message. Three nodes of one thread ran 5,000 small loops and five scattered ones of 4 million iterations, three times, beside 0.6.0 on the same five cores of an overloaded machine.
The newer build had other changes too, so these are upper bounds, and noisy.

| processor seconds | 0.6.0 | with the checks |
|---|---|---|
| workers | 11.3, 11.8, 12.3 | 11.5, 12.0, 12.7 |
| program | 2.10, 2.29, 2.31 | 2.26, 2.36, 2.40 |

## Thresholds

`src/base/thresholds.cpp` has one row for each size or time at which the engine changes its way. `TARN_THRESHOLDS=SEED` gives three in four a tiny value. The seed travels with each launch, so one cluster serves all draws.
A row costs one load where it is used. Sizes that are compiled into bodies or into buffers, such as a piece's 2,048 iterations, are not in the table.

A mask's 64 bits are compiled in too. So that row spaces the slots out instead, and every array, or every other, then shares a bit.

The drawn kind `patchy` repeats a loop that is regular in most rows and scattered in the rest, and goes round all 13 reducers. In tests, the memory for a reduction's values is filled with huge numbers of either sign by turns,
as the filling of blocks is near zero and could not be a wrong minimum. With the empty piece planted again, 9 of the gate's 48 runs were wrong. A first attempt never made a plan, as it had drawn the narrowest vectors.

**The count is far short of the aim of 20,000,** as compiling takes most of the time. 74 cases of all kinds ran 305 times with drawn thresholds, 208 of them while 162 workers were killed in all. None gave wrong bits.
One run passed its limit of 120 s: a loop of 6 to 9 s on the cramped cluster, which lost a worker every 4 s or so on an overloaded machine. Three more such runs ended rightly, in 58 to 81 s.
