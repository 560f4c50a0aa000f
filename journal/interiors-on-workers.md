# Interiors on the workers, in place of plans

They lost, and [plans came back](#why-plans-came-back). Resident loops still have interiors.

## Problem

[Plans](plans.md) took 1,450 lines and two versions of each body. They helped only from a loop's fourth to 25th launch on, and never a body with a land mask, a
changing global or a call of `sqrt`. [Resident steps](resident-steps.md) had taken over the small loops that gained most, and brought a pass that settles the same tests before each row.

The figures are nanoseconds an element on three nodes of one thread, for 50 launches in a step: a late launch, and in brackets the mean of all. The machine was overloaded, so
differences under a third mean nothing. *Water* has 13 wrapped reads, *wrap* four, and *cube* is six in three dimensions. The large arrays have 2,048² elements and the small 512².

| option | water | wrap | cube | small cube |
|---|---|---|---|---|
| Plans | 1.6 (2.9) | 1.0 (2.3) | 1.8 (4.3) | 6.6 (24) |
| Delete them, and add nothing | 4.8 (5.8) | 3.0 (3.4) | 7.2 (8.9) | 104 (115) |
| An interior for each row | 1.9 (2.7) | 1.3 (1.8) | 5.4 (6.7) | 88 (93) |
| And halos by rows, and no copies for the ends of rows | 2.7 (4.6) | 1.5 (2.5) | 3.5 (4.5) | 10 (15) |
| Plans, in turn with the last | 1.6 (3.6) | 1.0 (2.7) | 1.5 (3.5) | 4.2 (21) |

Bodies compiled by clang, and impure ones, never had plans, so they lose nothing.

## The interior

It had been rejected because blocks' rows were thought to have 64 elements. In two dimensions they have 256 or 512.

| question | taken | passed over, and why |
|---|---|---|
| which version | One more, for a body that itself tests, clamps or divides an index. The plugin empties it for any other, whose code is then as before | Replacing the dense version. clang needs that, and so does a row for which the pass has guessed wrongly |
| who runs the ends | The general version, which can wait for an element | A checked copy, as resident loops have. It would be one more version, and would have to leave at each halo |
| finding a read's block | The pass gives the index at a typical place in the row. The header works out that block, and tests that the read lies in it. The pass then cuts that test like any other | Teaching the pass the division by a reciprocal. As it is, a wrong typical place can only shorten the interior |
| loading from the tables before the row | Only if all earlier tests have passed | Masking the block's number in the header. The compiler drops a mask that an earlier test has made needless, and the pass then moves the load above that test |

## Halos

Plans had a second gain, which was overlooked at first: they knew which parts of other homes' blocks a loop reads. Without that, the large cube copied 27 MB of blocks in each launch, for
a halo of 0.3 MB. The small one was taken for scattered, and shipped its iterations. The list of elements to fetch ahead learnt nothing, as the first copy hid all later misses.

- **The code before a row is an inspection.** After a miss, it is run for each row of the block without running any iteration, and notes the rows that lie elsewhere.
- **Those rows are fetched ahead** by the mechanism that fetches single elements. An interior gets one only once its block has really been read, or a masked read would make steps conflict.
- **A miss at the end of a row earns no copy,** and starts no shipping.
- **A loop's first iteration may not be suspended.** So it counted as no halo, and by itself started the shipping in every launch. Letting a pure one be suspended was tried and taken back: it may fail, while a later one never ends.

## What is lost

- A late launch is slower than a planned one, most of all where rows are short. Each row pays for its bounds and two general iterations.
- Rows that take the unusual way of a test, such as the top layer of an ocean, have no interior.
- Nor has a body whose branches write one array in two ways, as the interior needs all that any branch needs.
- Compiling is slower. With `-c`, `cg` took 8.2 processor seconds, against 7.2 with plans and 5.9 before resident steps. `shallow_water` took 11.9, 9.3 and 7.0. Each is one run on a busy machine.
  The staged versions share one inlined copy of the body until after g++'s early passes. The three flat and inner copies don't, which is the first thing to try.
- A loop's first iteration waits for each remote element by itself, in every launch.

## Why plans came back

On an idle machine, `shallow_water forall` took 5.57 s on the workers, against 2.99 by plans. A profile on three nodes showed two kinds of cost.

**Waiting, which could be cured.** Each array's rows and elements were asked for at their first miss, so a launch waited for up to six round trips in turn, and its first iteration
for one more at each read. The commit "Fetch a loop's halo as it begins" sent one message to each home, let the first iteration use it, and gave the ends of rows a short way to it. The threads that run bodies then
took 3.8 processor seconds, from 4.8, and the event loops 1.8, from 2.6. Its parts were not timed apart.

**Work for each row, which could not.** These are nanoseconds for a row, after that commit.

| | `shallow_water`, rows of 256 | the cube, rows of about 53 |
|---|---|---|
| the interior, with the code before it (a fifth, for water) | 440 | 120 |
| two general iterations at the ends | 140 | 65 |
| their reads of other homes' blocks | 80 | 50 |
| going from one version to the next | 50 | 50 |

A plan remembers its addresses and runs the ends as columns, so it pays little more than the first line. Halving the last two lines would not have closed the gap.

The next table has 9ccf3457 and that commit in turn, on three nodes that shared three cores of a busy machine. The loops are in milliseconds for a launch, one run each: the median from the 51st launch to the 200th, and in brackets the mean of all 200.

| | plans | interiors |
|---|---|---|
| four wrapped reads, 2,048² | 2.9 (3.9) | 3.4 (3.6) |
| the same, 512² | 0.65 (1.2) | 1.1 (1.6) |
| six wrapped reads, 160³ | 6.4 (30.7) | 12.5 (12.1) |
| the same, 64³ | 0.90 (1.5) | 1.9 (2.2) |
| `shallow_water forall`, in seconds | 2.1 and 2.8 | 3.4 and 3.8 |

| option | verdict |
|---|---|
| Run the ends by the interior version too | Its code before the row costs more than a general iteration. Not built. |
| A version for columns | One more copy of each body. Not built. |
| Keep both: interiors until a loop has a plan | Quickest, but it has the lines and the versions of both, and would probably pass the limit on compiling. Not built. |
| Revert aa51ceb3 | Chosen. Nothing on the workers is then slower than in 9ccf3457. |

**What goes with them.** The large cube's first 50 launches took 12 ms each with interiors, and take 78 without. Bodies with a land mask, a changing global or `sqrt` are back in scalar dense rows, unless their step is resident.
The single message went too, as a plan has its own. It might still help a repeated loop that reads a mesh in several arrays, which was not timed.
