# Python's steps and saves lost other programs' writes

- **Showed:** two steps that each added 1 left a total of 1. A replacement dropped saved increments and a saved attribute. A step that updated two arrays always raised `Conflict`.
- **Found by:** an independent test of xarray, and an independent reading of the code.
- **Cause:** a step only put off the naming. Its reads were guessed from the result's formula, and cut down to the arrays that it replaced. Two claims were merged with the earlier index of each group.
- **Fix:** [reads are recorded where they happen](../python-transactions.md).
- **Tests:** in `xarray/`, `python_steps_*`, `step_with_intermediate_loses_write`, `step_saves_results_of_two_states`, `step_cannot_update_two_arrays`, `growing_replacement_loses_writes` and `replacement_*`, and `tests/python/test_transactions.py`.
- **Cost:** a round for each array that is read, and two log entries in its groups for each save. A save whose input is written meanwhile runs twice, and holds up that writer the second time. The catalog's `Publish` has a new field, in format 6.
- **Tests changed:** two tests played the rival from within the step or the save, whose own write or read that now is. The rival is now outside, and the assertions are the same: `test_a_write_to_any_array_that_a_step_replaces_is_kept` and `test_a_write_during_the_save_is_kept`.
  `growing_replacement_loses_writes` was undecided on a busy machine, where no save fitted in its writer's pauses of 0.15 s. After the same 8 s it now goes on, with longer pauses, until one has.
