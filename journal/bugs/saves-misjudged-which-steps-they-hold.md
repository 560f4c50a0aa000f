# A save from Python misjudged which named steps its result holds

- **Found by** an independent test of named steps.
- **Showed:** a job saved its steps again in an array that was replaced by its loaded values, or by a cropped copy. It was refused on one that a named step had reset, or that was reset beside its archiving, which had worked in 0.4.0.
- **Cause:** receipts came from all that the transaction had read, if it had the result's shape. That is neither all nor only where the values came from.
- **Fix:** each result has a lineage, which follows formulas, hidden arrays and loaded values. An overwritten array's Python steps pass on their records, but no receipts.
- **Tests:** `steps/saved_values_keep_their_steps`, `replacement_from_loaded_values_takes_steps_twice`, `named_reset_makes_the_next_run_skip_its_steps` and `reset_array_inherits_the_old_ones_steps`.
- **Cost:** a load of a formula, or of half an array or more, makes one more round to the array's groups. That was not timed. A job that starts its next run from its loaded state needs new names for its steps.
- **Tried:** giving an overwriting result the old Python receipts. The seeded test then skipped a second run's steps on a copy of the reset array. Counting all that a program had ever loaded lost on paper, as it refuses a driver that reads each run's result and saves the next start.
- **Left:** see [new data](../named-steps-need-proof.md#what-counts-as-new-data).
