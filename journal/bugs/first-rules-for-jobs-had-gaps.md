# The first form of the five rules had gaps

**Found by** an independent model tester of [those rules](../five-rules-for-jobs.md), before any release. Each case is in `tests/bugs/steps`.

| case | cause | fix |
|---|---|---|
| `resumed_program_outruns_a_restore` saved days out of order | Only the program that saved the last step was bound | Every program must begin with an undone step. To go on without those needs `tarn job accept` |
| `advice_of_an_import_lets_steps_run_twice` | A save of an import under another name lost its mark | What is saved outside a named step from one array of its own shape counts as a copy |
| `advice_to_forget_a_step_forgets_another_job` | A job was taken before a step of the same name | While the step is refused, the command means the step |
| `job_refuses_a_check_after_its_own_days` | An idle step's input followed only the formulas of its own job | It follows any named step's |
| `job_that_begins_with_a_check_cannot_resume` | The test of open arrays was also applied to idle steps | It isn't |
| `run_that_starts_from_an_export_never_runs` | The advice cleared an array that the next run replaces | It also names the source, and the attribute to delete |

**Refused until [later](job-with-a-remade-scratch-array-was-refused.md):** `job_with_a_scratch_array_cannot_resume`. One run removes or replaces the scratch array, and another calls `accept_job`. The catalog can't tell that from somebody's removal of a
result that the program then makes anew. With `remove_intermediate`, which the error names, the job resumes (`job_that_releases_its_scratch_array_resumes`).
