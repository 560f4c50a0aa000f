# A named step that only reads can conflict

- **Showed:** as `Conflict` beside a writer, where the same step with no name returns.
- **Found by:** a tester (model) of the core.
- **Cause:** the name is saved by a commit, which requires that all that the step has read is unchanged.
- **Fix:** none. Nothing is lost, and the manual now says that a name counts as a write.
- **Tests:** `loops/named_step_that_only_reads`, which requires the conflict in every layout, and that the name is then still free.
- **Tried:** on paper, saving the name without that check. It would then be saved later than the step's place in the order, which `settle` could show.
