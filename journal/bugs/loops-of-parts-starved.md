# Loops made of parts starved or failed beside a writer

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** a `for_lines` or a mean along days that copied its input never ended. A `select` whose test read a changing array, or whose user could only read its input, threw an error about `tarn::exclusive`.
- **Cause:** their own retries locked nothing, or a fixed list through an exclusive step.
- **Fix:** they use the runner's rule: lock what the try has used, briefly where the user may only read. See [loops of parts](../loops-of-parts.md).
- **Tests:** `loops/lines_starve_beside_a_writer`, `mean_along_days_starves_beside_a_writer`, `select_fails_beside_a_writer`, `select_fails_on_a_shared_input_that_changes` and `loop_of_parts_has_its_effects_once`.
- **Cost:** such a loop whose body is serial runs its first part twice, as it starts again under locks on all open arrays.
