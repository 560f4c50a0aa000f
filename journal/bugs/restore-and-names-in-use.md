# A restore misjudged names that were in use

- **Found by** two independent tests of backups.
- **Showed:** a job could never resume if its spoilt array had been renamed before the restore. And restoring an old array made a job on another array skip the steps that it had yet to reach.
- **Cause:** a restore took each name that was free, and passed over the others in silence.
- **Fix:** a restored record supersedes that of an array of the same name, and later steps run again on a restored array. If arrays of other names hold some of the names, the restore leaves all that array's names alone, and says so.
- **Tests:** `steps/job_cannot_resume_after_renaming_aside`, `restoring_an_old_array_makes_a_job_skip_steps` and `rules_of_names`.
- **Cost:** a restore lists the cluster's steps first. A group keeps a superseded record while its arrays exist.
- **On paper:** overwriting the record. A restore that then failed, or was only looked at, would leave the first array without its names.
