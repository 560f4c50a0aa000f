# A group that lost a removal kept its steps' names for good

- **Found by** an independent test of accepted losses.
- **Showed:** a new job on new arrays skipped some of its steps.
- **Cause:** a name lapses when its recording group drops the arrays. A group that went back to before that, and had none of their blocks, never heard again.
- **Fix:** if the recording group has had a loss, the catalog says which of the arrays are gone.
- **Test:** `steps/lost_removal_makes_a_new_job_skip_steps`.
- **Cost:** a few more calls for such a name.
