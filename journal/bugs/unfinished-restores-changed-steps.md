# A restore that failed or was killed changed which steps count as saved

- **Found by** an independent test of the operator's tools.
- **Showed:** after "No array was restored", a job saved its later steps twice. After a killed restore, and a restore of an older backup, it skipped the steps between the two. A restore also left out marks whose names another user's steps had taken, so their steps ran twice.
- **Cause:** steps were undone before the arrays had their names, and for good. A mark that was still pending counted as saved. A taken name was read as "this step still has its mark".
- **Fix:** such steps throw while the outcome is open, and get their notes afterwards. A pending mark makes its step throw, and a whole restore removes all that an earlier one left. A mark whose name is another user's comes back under a free one.
- **Tests:** in `steps/`, `failed_restore_undoes_steps`, `killed_restore_makes_an_older_one_skip_steps` and `anothers_step_names_spoil_a_restored_job`. The last part of `old_python_steps_are_wrong_after_a_restore` has the same for marks of 0.4.0.
- **Cost:** three writes for each mark that is undone, in place of one. After a kill near its end, a restore must be repeated before those steps run.
