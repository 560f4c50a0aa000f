# Interiors on the workers, in place of plans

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

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md).

### Interiors

An interior that lacks another home's row notes all such rows of its block. The loop's next launch fetches them at once,
and interiors read them in place (`launch/prefetch.hpp`).
