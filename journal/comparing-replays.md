# Comparing a replay with the first run

## The problem

A replay runs a step's loops again, but not its function. If a body doesn't repeat itself, the function has gone on from
values that the replay no longer has, and [a mixture was saved](bugs/replay-was-never-compared.md).

A replay is a valid run if it would have shown the function the same things. Nothing else needs to agree: a step that
draws noise and never looks at it may be replayed freely.

## The design

An array is *unrepeatable* in a step once a body that is not proved pure has written it, or one that read such an array.
Tarn's own kernels repeat themselves, except the one that runs Dask's tasks.

| what the function is shown | what is kept | what a replay must do |
|---|---|---|
| an element, a box, or that a loop which writes nothing has passed, and its result | a hash of the unrepeatable blocks that were read, taken at their homes | give those blocks the same hash at the same place |
| the result of a `reduce` with a built-in operator, a `collect`, `for_lines`, `for_tiles` or an `on` that also writes | a hash of the result, without padding | give the same result |
| a writing loop's result that is a struct or comes of the user's operator, or a serial loop's variables | a hash of the unrepeatable blocks that it read or wholly overwrote | as in the first row |
| a body's error, or an inner step that was dropped | only the blocks that were read, as the workspace is of no further use | agree with a second replay |

If it doesn't, a lone loop runs again, an exclusive step throws `tarn::Error`, and any other step throws `Conflict`.

A body may leave part of a struct unset, such as the end of a text. So a struct's bits are compared only if the loop has
written an array of which no block can be hashed.

## What a tester of the first form found

An independent model tester found eight mistakes within half an hour. Seven are now cases in `tests/bugs/loops`. The eighth was that a plain
`for` over such an array no longer read ahead, and took 2.5 to 8 times as long. It does again, through blocks that the step has read or overwritten.

| case | mistake |
|---|---|
| `replayed_step_saves_values_that_fail_its_check` | A loop with no result was taken to show nothing. It shows that no body threw. |
| `dropped_inner_steps_result_is_not_compared` | A result that was to be compared went with its dropped inner step. Each logged loop now notes its unrepeatable inputs. |
| `checkpoint_makes_two_replays_agree` | The first of two replays took a checkpoint, from which the second began. |
| `step_conflicts_over_noise_that_it_never_saw` | A convoy, or a dropped inner step, counted all the step's noise as seen. |
| `result_with_a_short_text_conflicts_at_a_replay` | Unset bytes of a struct were compared. |
| `mean_under_another_rounding_mode_conflicts_at_a_replay` | An answer was worked out in whatever mode the thread then had. |
| `bound_from_a_bit_field_no_longer_compiles` | Not of replays: `lower_to` took a reference. |

## Options that lost

These were weighed by reading, and not built.

- **Running the reading loops again, and comparing their results.** It costs a calm run nothing. But partial results
  have padding and depend on the order of merging, so each kind of loop would need a canonical form, and a mistake would
  turn an ordinary fault into a conflict. A reduction whose own last bits vary would conflict over data that was right.
  A step would also keep every reading loop's arguments.
- **Hashing all writes.** That costs every impure loop, even where nobody looks.
- **Taking hashes only after a first loss,** as resumed loops do. The first fault would then fail every such step.

## What it can't see

- A loop in the third row whose result rests only on writes to parts of blocks that it never read. Another program may
  change the rest of those blocks, so their hash proves nothing. Its result is compared instead, [also under the user's operator](bugs/replay-differed-under-an-own-operator.md),
  but only if it has read or wholly overwritten no block at all of some array that it writes.
- With clang, a struct with floating-point members or padding is never compared by its bits.
- By reading, two replays also agree if the loop runs in lots, which the second takes over from the first.
- Printed text is not compared. The manual already says that a body may run more than once.
