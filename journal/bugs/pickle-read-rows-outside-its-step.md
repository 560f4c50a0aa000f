# A step's other processes read rows that it didn't depend on

- **Found by:** an independent reading of `labels::reopen`, as a lead.
- **Showed:** a step gave a pickled array to two processes. A rival appended in between, they saw different last rows, and the step was saved.
- **Cause:** a pickle opens as long as the array then is. The step had claimed only its own handle's rows, and the length only if it had opened that itself.
- **Fix:** to pickle a `tarn.Array` makes its length a premise. The engine's variables keep their length, and need none.
- **Test:** `test_a_step_depends_on_all_the_rows_that_another_process_sees`.
- **Cost:** two rounds for each pickle in a step. Such a step conflicts if the array had grown before it began, until the array is opened again.
