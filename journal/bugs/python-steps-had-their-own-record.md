# Python's named steps had a record that nothing else knew

- **Found by** a review.
- **Showed:** `settle` denied a saved Python step. After a restore, a job skipped a step that its array lacked, or repeated one that it held.
- **Cause:** the only record was the array `steps/NAME`, which was not tied to the step's arrays, and was one name for all users.
- **Fix:** such a step has the record and receipts of any other, prepared in the groups and decided by its edit of the catalog. See [the design](../named-steps-need-proof.md).
- **Tests:** `steps/settle_denies_a_saved_python_step`, `restored_python_job_skips_or_repeats_steps`, `rules_of_names` and `steps_of_1938d077_are_skipped`.
- **Cost:** a round of prepares. Steps that earlier releases saved from Python still have only that array.
