# A named step that only reads can conflict

- **Showed:** as `Conflict` beside a writer, where the same step with no name returns.
- **Found by:** a tester (model) of the core.
- **Cause:** the name is saved by a commit, which requires that all that the step has read is unchanged.
- **Fix:** such a step saves its name without that check, unless it has read an unsaved step's writes. Its place in the order is its snapshot. `settle` can't show that the name came
  later, because its "no" makes every step of that name that has begun fail.
- **Tests:** `loops/named_step_that_only_reads` required the conflict. It now requires that the step is saved once, and that it fails after such a "no".
- **Cost:** none.
