# A Python job with a scratch array could not resume

- **Found by** an independent test of named steps, before any release had the bug.
- **Showed:** the first step threw, because a later step's result now had the name of its own.
- **Cause:** nothing told that from an older copy having been put in the result's place.
- **Fix:** the catalog notes when a named step gives an array a free name. While the array keeps it, it is later than any other that had it. A step that is asked again notes which results it redoes, so the steps that went on from those throw.
- **Tests:** `steps/python_job_with_a_scratch_array_cannot_resume`, `python_job_skips_its_steps_on_a_new_array`, and the daily job in `jobs_survive_drawn_changes`.
- **Cost:** a field in format 6. The job still throws if its scratch array is undeleted.
- **Tried:** no note for a step whose mark had been removed. No second run of such a job could then resume.
